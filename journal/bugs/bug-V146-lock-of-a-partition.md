# V146: LOCK TABLE and LIKE did not find a partition

- State: fixed
- Test: `tests/cluster/test_partition_tables.py::test_lock_and_like_accept_a_partition`

Both failed with 42P01 for a partition table that exists.

**Fix.** Both use its parent. A lock of only the partition would not exclude DDL, which locks the table.
