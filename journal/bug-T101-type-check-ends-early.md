# T101: A staging table, search_path or ROLLBACK TO ends the check of parameter types

- State: partly fixed
- Test: `tests/cluster/test_lock_handover.py::test_parameter_types_are_checked_until_the_end_of_the_transaction`
- Known issue: If a transaction with DDL runs `ROLLBACK TO` between preparing and executing a statement, and another session replaces a column meanwhile, a parameter keeps the old type, which can truncate its value. Declare the parameter's type, or prepare the statement after the `ROLLBACK TO`.

**Found by** a model-run test of the fix of T95, which caused the first case.

**Symptom.** After a concurrent migration from `date` to `timestamp`, a prepared INSERT stored midnight.

**Cause.** The check was skipped if the transaction had changed any table of the statement or its `search_path`, or had run
`ROLLBACK TO` after DDL.

**Fix.** The check runs if another transaction has changed any table of the statement
(`test_parameter_types_are_checked_beside_a_table_of_the_same_transaction`), and in a new `search_path` that resolves to
the same tables. No fix was tried for `ROLLBACK TO`, which must distinguish a restored definition from a concurrent change.

**Cost.** None.
