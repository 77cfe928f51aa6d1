# T25: The documented retry left no commit position

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_commit_lsn_covers_the_row_of_a_duplicate_key`

**Found by** a model-run test of sessions and drivers, in the fix of T12.

**Symptom.** After the retry ended with 23505, `fenceline_commit_lsn()` was 0, so `min_lsn` did not
wait.

**Cause.** Only a successful commit set the position.

**Fix.** A duplicate key sets it too, after the wait for the previous writers.

**Cost.** None.
