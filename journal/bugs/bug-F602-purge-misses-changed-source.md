# F602: A purge misses a table whose rows changed on their way

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_reaches_each_table_that_has_held_the_rows`

**Found by** a model-run test.

**Symptom.** A staging table, a former parent or the source of a clone kept the value.

**Cause.** The purge followed common objects, which any change between two commits replaces.

**Fix.** Each commit records in order which partitions exchange, restore or lose their rows. `RowLineage`
follows these records, and the purge takes each table that has held a lineage of the named one. For commits of
release 3, it takes the direct sources and targets.

**Rejected.** The transitive closure of the tables' transfers connects everything that one staging table loads
(F502).

**Cost.** About 40 bytes in a commit for each such partition. A purge of a connected table scans the history
once more.
