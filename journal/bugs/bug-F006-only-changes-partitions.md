# F006: ALTER TABLE ONLY changes the partitions too

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[only_parent]`
- Change: `ALTER TABLE ONLY` refuses to change the identity, expression or values of a column of a partitioned table.

**Found by** a model-run test.

**Symptom.** `ALTER TABLE ONLY ... DROP IDENTITY` succeeded, and `ALTER TYPE ... USING` with the same type rewrote all
partitions.

**Cause.** `ONLY` was checked by comparing names, types and constraints after each action.

**Fix.** The actions on identities, types, generation expressions and `ALTER CONSTRAINT` are refused before they run,
with PostgreSQL's codes. A default, key or foreign key with `ONLY` is still accepted, because `pg_dump` writes them.

**Cost.** None.
