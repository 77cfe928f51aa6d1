# T103: Another query ends the check of a binary COPY's types

- State: open
- Test: `tests/cluster/test_lock_handover.py::test_binary_copy_checks_its_types_after_a_query_of_another_table`
- Known issue: If a transaction reads a table's column types, runs another query and then a binary `COPY`, while a migration replaces a column, the `COPY` can store wrong values. Read the types directly before the `COPY`, as asyncpg does, or use text format.

**Found by** a model-run test of the fix of T95.

**Symptom.** After a migration from `bigint` to `numeric` and an INSERT into another table, the COPY stored 0.00 for 1999.

**Cause.** A transaction keeps only the plan of its last parsed query.

**Fix.** None was tried. It needs the described definition of each table for the whole transaction.

**Cost.** None.
