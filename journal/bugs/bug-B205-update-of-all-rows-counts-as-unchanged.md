# B205: Without a history, a purge misses a value that a receiving partition deletes, if one `UPDATE` changed all rows before the transfer

- State: open
- Test: `tests/cluster/test_purge_receivers.py::test_purge_follows_updated_rows_into_a_partition[B205]` (expected failure)
- Priority: 2
- Workaround: Run `VACUUM FULL` and `PURGE HISTORY` on the table that has deleted the row.

**Found by** a model-run test. Release 4 has it too.

**Symptom.** All rows of a partition are updated, exchanged into a partition of another table, and one is deleted there. With `--history-retention=0`, the purge of the first table succeeds and leaves that value.

**Cause.** By reading: `PartitionWriter::change_rows` marks a content without source tables as append-only if a change replaces all its rows, and a partition that receives such a content records no source.

**Open.** As in [P804](bug-P804-update-of-all-rows-clears-sources.md), pending rows do not distinguish an `UPDATE` from a `DELETE` and an `INSERT`. If both counted as changes, the purge of a staging table that is reloaded in one transaction would end the history of each table that it has loaded.
