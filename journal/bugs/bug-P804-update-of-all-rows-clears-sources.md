# P804: Without a history, a purge misses a value that a receiver deletes after an `UPDATE` of all its rows

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_without_a_history_rewrites_a_fully_updated_receiver`, `test_purge_spares_a_table_that_has_received_no_removed_value`
- Change: Without a history, a purge erases a value that a receiver has deleted after an `UPDATE` of all its rows.

**Found by** a model-run test.

**Symptom.** With `--history-retention=0`, a detached table is updated completely, and then deletes a row. The purge of its former parent leaves that value.
`VACUUM FULL` and `PURGE HISTORY` of the table that has deleted the row erase it.

**Cause.** `PartitionWriter::change_rows` clears the [source tables](bug-Z103-deleted-value-in-moved-partition.md) when it replaces all rows. It cannot tell an `UPDATE` from a `DELETE` and an `INSERT` of one transaction.

**Fix.** A change that also inserts rows keeps the source tables. A `DELETE` of all rows of a content with source tables is written at once, instead of as pending rows, and so still clears them.

**Rejected.** Keeping the sources always would let a staging table that is reloaded in one transaction pass them on, and a purge would end the history of an unrelated table.
A flag in each pending row would have to survive savepoints and shared commits.

**Cost.** That `DELETE` locks its partition, however few rows it has.
