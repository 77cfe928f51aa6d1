# S05: The migration repeated one step for ever

- State: fixed
- Test: `tests/cluster/test_format_1_indexes.py::test_migration_continues_after_a_partition_shrinks`

**Found by** a model-run test of the fixes of import and the migration.

**Symptom.** The idle primary used a whole core, and migrated no other table.

**Cause.** The fix of S04 could leave a small partition with a degraded index. A later index of it
had a filter and no segments, which the rebuild took for a conflict, and repeated at once.

**Fix.** An unchanged partition is no conflict. After a conflict, the table waits for the next
round.

**Cost.** None.
