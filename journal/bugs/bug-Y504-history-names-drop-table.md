# Y504: The history showed `DROP TABLE` for a table that had lost only a partition

- State: fixed
- Test: `tests/cluster/test_history.py::test_partition_rows_hide_no_change_of_the_table`

**Found by** a model-run test of the fix of [Y311](bug-Y311-history-hides-table-change.md), which caused it. No release has it.

**Cause.** `DROP TABLE` and `CREATE TABLE` of a partition are commands of its parent, whose new row listed them.

**Fix.** If a commit has rows for partitions, the table's own row omits those two commands, which appear as `DROP PARTITION` and `ADD PARTITION`.

**Cost.** None.
