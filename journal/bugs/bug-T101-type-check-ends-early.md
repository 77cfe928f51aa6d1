# T101: A staging table, search_path or ROLLBACK TO ends the check of parameter types

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_parameter_types_are_checked_until_the_end_of_the_transaction`

**Found by** a model-run test of the fix of T95, which caused the first case.

**Symptom.** After a concurrent migration from `date` to `timestamp`, a prepared INSERT stored midnight.

**Cause.** The check was skipped if the transaction had changed any table of the statement or its `search_path`, or had run
`ROLLBACK TO` after DDL.

**Fix.** The check runs if another transaction has changed any table of the statement
(`test_parameter_types_are_checked_beside_a_table_of_the_same_transaction`), and in a new `search_path` that resolves to
the same tables. `ROLLBACK TO` ends it only for statements that were parsed after the savepoint, whose locks
PostgreSQL releases too.

**Cost.** None.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
