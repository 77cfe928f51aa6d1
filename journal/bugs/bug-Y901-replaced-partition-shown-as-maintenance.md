# Y901: The history showed a partition that was dropped and created again as `MAINTENANCE`

- State: fixed
- Test: `tests/cluster/test_history.py::test_partition_rows_hide_no_change_of_the_table`

**Found by** a model-run test of the fix of [Y504](bug-Y504-history-names-drop-table.md), which caused it. No release has it. `import` then skipped the files of the former partition.

**Cause.** That fix removed `CREATE TABLE` and `DROP TABLE` from the rows of partitions too. A partition that exists before and after the commit has no `DROP PARTITION` row in their place.

**Fix.** Only the table's own row omits them.

**Cost.** None.
