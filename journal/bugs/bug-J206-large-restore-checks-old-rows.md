# J206: The documented restore of large tables failed on a `NOT VALID` check

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_documented_restore_of_large_tables_keeps_rows_that_precede_a_check`

Found by a model-run test. Rows that preceded the check got 23514.

**Cause.** The commands created such a check before the rows.

**Fix.** They restore it last, with the foreign keys.
