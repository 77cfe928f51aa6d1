# V146: LOCK TABLE and LIKE did not find a partition

Both failed with 42P01 for a partition table that exists.

**Fix.** Both use its parent. A lock of only the partition would not exclude DDL, which locks the table.
