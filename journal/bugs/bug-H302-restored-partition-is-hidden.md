# H302: A restored partition hides behind the detached table

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_restore_leaves_the_name_to_the_detached_table`
- Change: After `RESTORE` undoes a `DETACH`, the name denotes only the detached table.

**Found by** a model-run test.

**Symptom.** A repeated `DROP TABLE IF EXISTS` dropped first the detached table, and then the restored partition.

**Cause.** `RESTORE` skipped its test of a name that began with the table's, so the restored partition was a table,
hidden by the other holder of the name.

**Fix.** That of F401 and F406: a restored partition becomes a table only if `lock_unused_name` finds its name free.

**Cost.** None.
