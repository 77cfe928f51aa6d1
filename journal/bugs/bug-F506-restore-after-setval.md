# F506: RESTORE leaves a sequence before the restored IDs

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_skips_each_value_from_before_a_restart`

**Found by** a model-run test.

**Symptom.** After `setval(..., 1, false)`, or after `RESTART IDENTITY` and the restore of a partition, the
sequence returned the restored IDs.

**Cause.** `undo_restart` compared only two counter IDs, and ran only for a whole table.

**Fix.** A `setval` that moves back records the former position in its commit. `SequenceHistory` takes the
furthest position of all counters and such records since the restored position, for each sequence in a
default. Across commits of release 3, it also takes the counter as of that position.

**Rejected.** A permanent high-water mark would undo a deliberate restart from before the restored position.

**Cost.** The restore of a table with sequences reads the history's segments since its position.
