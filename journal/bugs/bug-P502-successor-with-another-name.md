# P502: RESTORE repeats concurrent values if the new sequence has another name

- State: fixed
- Test: `tests/cluster/test_concurrent_sequence_restore.py::test_successor_with_another_name_follows_the_values_of_other_sessions`

**Found by** a model-run test of the fix of Y803.

**Symptom.** A transaction replaces `t` by a table whose sequence is `t_new_id_seq`, and restores `t`. Another session takes values up to 3,001 before the commit. The next ID is 33.

**Cause.** The restore chooses the successor of a sequence by its column, but the commit linked the two only by ID, name or original ID.

**Fix.** `list_successions` also links a dropped sequence with the one that a column of the same table name and column name owns. Column IDs would link unrelated sequences of two tables.

**Cost.** None.
