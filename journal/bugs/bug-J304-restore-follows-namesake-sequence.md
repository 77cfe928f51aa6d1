# J304: RESTORE advances a sequence past an unrelated one that has had its name

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_dropped_sequence_of_the_same_name_is_no_copy`

**Found by** a model-run test.

**Symptom.** After a migration was undone, a restore exhausted the table's sequence. A user with only `USAGE` could
do the same.

**Cause.** Each dropped sequence of the same name counted as a copy.

**Fix.** It counts only in place of a dropped sequence, and only with an owner as in J303.

**Rejected.** Comparing `original_id` misses a table that was dropped and created again, whose values the restored
one must skip (H306).

**Cost.** None.
