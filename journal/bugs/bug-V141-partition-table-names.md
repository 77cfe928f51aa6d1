# V141: A clone took the name of another table's partition

- State: fixed
- Test: `tests/cluster/test_partition_tables.py::test_no_other_table_takes_the_name_of_a_partition`, `test_restored_partitions_are_tables`

A partition table's name belongs to the table with the longest name that is its prefix. After
`RESTORE TABLE inv ... INTO inv_2026`, the clone had the flag `has_partition_tables` and a partition `inv_2026_01`,
so reads and writes of that name went to the clone. `ADD PARTITION` on such a table did the same. Conversely, a restore
after `RENAME`, or of one listed partition, lost the names.

**Fix.** A restore decides anew which partitions are tables, from the names that are free today. Each statement
that can add a name calls `check_partition_table_names`, and fails with 42P07. That reads no partition unless another
table's name is a prefix.

**Rejected.** An error for an ambiguous name in each query: it would break the first table's clients instead of the new statement.
