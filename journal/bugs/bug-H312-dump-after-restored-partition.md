# H312: A dump omits the rows of a restored partition

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_restore_leaves_the_name_to_the_detached_table`
- Change: `pg_dump` has the rows of a restored partition whose name another table's partition has.

**Found by** a model-run test.

**Symptom.** After `RESTORE` undid the move of a partition to an archive table, the dump had the archive's rows in its
place.

**Cause.** `RESTORE` skipped its test of a name that began with the table's, so the restored partition was a table,
hidden by the other holder of the name.

**Fix.** That of F401 and F406: a restored partition becomes a table only if `lock_unused_name` finds its name free.

**Cost.** None.
