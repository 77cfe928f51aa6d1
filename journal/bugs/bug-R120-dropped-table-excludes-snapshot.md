# R120: A `DROP TABLE` and an old lost block excluded every later snapshot

- State: fixed
- Test: `tests/faults/test_restores.py::test_dropped_table_does_not_exclude_a_snapshot_without_new_damage`

**Found by** a model-run test of restores.

**Symptom.** `reincarnate` offered to give up all commits after a gap, although that state lacked the same block. No
release has it.

**Cause.** The fix of R102 rejected any damaged snapshot that lacked a table, because its rows could have moved to a
lost object.

**Fix.** That rule applies only if the snapshot has a newly damaged object.

**Cost.** None.
