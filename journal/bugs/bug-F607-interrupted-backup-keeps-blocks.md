# F607: An interrupted first copy keeps the blocks of a dropped table

- State: fixed
- Test: `tests/cluster/test_backup_erasure.py::test_sweep_deletes_the_blocks_of_an_interrupted_first_copy`

**Found by** a model-run test.

**Symptom.** The restarted backup kept the blocks for ever.

**Cause.** It lacked the root of the queued tree, and the sweep kept what the source had.

**Fix.** See F605: the sweep follows the queued trees in the backup itself.

**Cost.** See F605.
