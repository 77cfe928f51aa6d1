# T104: A transaction's own TRUNCATE hid a concurrent change of a column

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_ddl_that_keeps_the_columns_does_not_end_the_check_of_types`

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** After a concurrent migration and its own TRUNCATE, a loader stored 0.00 for 1999.

**Cause.** Any own change of the definition exempted the table from the checks of T92 and T93.

**Fix.** Only an own change of its name or columns does. T121 covers that case.

**Cost.** None.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
