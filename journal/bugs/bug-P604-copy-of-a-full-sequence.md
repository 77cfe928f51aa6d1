# P604: A restored copy of a full sequence repeats the IDs of a numeric column

- State: fixed
- Test: `tests/cluster/test_restore_at_sequence_limit.py::test_restored_copy_of_a_full_sequence_stays_exhausted`

**Found by** a model-run test. No release has it: the fix of Z701 caused it.

**Symptom.** After `setval` to the limit, `DROP TABLE` and `RESTORE`, a `numeric` or `text` column got the ID 1 again.

**Cause.** The position at the limit was ignored in favor of the rows, but only integer columns are read.

**Fix.** A copy keeps the position of its original unless all its columns are integers.

**Cost.** With such a column, a wrong `setval` to the limit before the drop leaves the copy exhausted.
