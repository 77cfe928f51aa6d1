# F809: A dump has the rows of another table's partition

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_catalogs_show_only_the_partition_that_has_the_name`
- Change: `ADD PARTITION` with the name of another table's partition no longer makes `pg_dump` write the wrong rows.

**Found by** a model-run test.

**Symptom.** `lines` got a partition with the name of one of `lines_eu`. The dump had the rows of `lines_eu` in its
place.

**Cause.** Both partitions were tables (F401). The catalogs gave the name to the older parent, and statements to the one
with the longer name.

**Fix.** That of F401: the second partition is no table. For two that release 3 stored, the catalogs give the name to
the partition that statements use.

**Cost.** None.
