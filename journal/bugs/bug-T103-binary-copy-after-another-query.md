# T103: Another query ends the check of a binary COPY's types

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_binary_copy_checks_its_types_after_a_query_of_another_table`

**Found by** a model-run test of the fix of T95.

**Symptom.** After a migration from `bigint` to `numeric` and an INSERT into another table, the COPY stored 0.00 for 1999.

**Cause.** A transaction keeps only the plan of its last parsed query.

**Fix.** `ParseHistory` keeps the described definitions of each table for the whole transaction. T120 covers a later query of
the same table, and a change of `search_path`.

**Cost.** None.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
