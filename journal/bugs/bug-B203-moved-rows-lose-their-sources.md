# B203: A purge misses a value that a receiver deletes after an `UPDATE` has moved its row to another partition

- State: open
- Test: `tests/cluster/test_purge_receivers.py::test_purge_follows_updated_rows_into_a_partition[B203]` (expected failure)
- Priority: 2
- Workaround: Run `VACUUM FULL` and `PURGE HISTORY` on the table that has deleted the row.

**Found by** a model-run test. Release 4 has it too.

**Symptom.** A partition is exchanged into another table, an `UPDATE` of the partition column moves its rows, and one of them is deleted. The purge of the first table succeeds and leaves that value, with or without a history.

**Cause.** By reading: the target partition does not inherit the [source tables](bug-Z103-deleted-value-in-moved-partition.md) of the rows.

**Open.** `RowChanges` knows the moves of a statement, but pending rows do not carry them to the commit.
