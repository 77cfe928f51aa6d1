# P804: Without a history, a purge misses a value that a receiver deletes after an `UPDATE` of all its rows

- State: open
- Test: `tests/cluster/test_purge_receivers.py::test_purge_without_a_history_rewrites_a_fully_updated_receiver`

**Found by** a model-run test.

**Symptom.** With `--history-retention=0`, a detached table is updated completely, and then deletes a row. The purge of its former parent leaves that value.
`VACUUM FULL` and `PURGE HISTORY` of the table that has deleted the row erase it.

**Cause.** `PartitionWriter::change_rows` clears the [source tables](bug-Z103-deleted-value-in-moved-partition.md) when it replaces all rows. It cannot tell an `UPDATE` from a `DELETE` and an `INSERT` of one transaction.

**Fix.** None yet. Keeping the sources would let a staging table that is reloaded in one transaction pass them on, and a purge would end the history of an unrelated table.

**Cost.** Open, with an expected failure.
