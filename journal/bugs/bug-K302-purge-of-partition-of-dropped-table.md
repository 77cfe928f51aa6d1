# K302: The purge of a dropped table's partition succeeds and purges nothing

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_names_the_dropped_table_of_a_partition`

**Found by** a model-run test.

**Symptom.** `ALTER TABLE IF EXISTS lines_1 PURGE HISTORY` succeeded after `DROP TABLE lines`, while `AS OF` still
read `lines_1`.

**Cause.** The commit of `DROP TABLE` names no partition, so the name was unknown.

**Fix.** If no table has had the name, the purge searches the last readable versions of the schema's dropped
tables, and fails with 42809, which names the parent.

**Rejected.** Recording each partition's name would fill the 65,536 links of the log's state.

**Cost.** The purge of an unknown name reads the partition maps of the dropped tables in its schemas.
