# P501: RESTORE after DROP TABLE aborted the primary if another table owned a copy of the sequence

- State: fixed
- Test: `tests/cluster/test_concurrent_sequence_restore.py::test_restore_leaves_the_sequence_copy_of_another_table`

**Found by** a model-run test. The fix of [Y401](bug-Y401-restore-repeats-concurrent-values.md) caused it, so no release has it.

**Symptom.** `BEGIN; DROP TABLE t; RESTORE TABLE t ...` failed the assertion `!is_shared(table)`.

**Cause.** A restore opens each copy of the sequence with a shared lock, to see whether it can adopt it. `list_successions` took such a copy
for the successor of the dropped sequence, and its first value was then changed without an exclusive lock.

**Fix.** A shared sequence succeeds no other.

**Cost.** None.
