# P802: After `DROP COLUMN` on a staging table, its purge ends the history of every table that it loads

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_spares_rows_that_were_loaded_after_a_column_drop`

**Found by** a model-run test.

**Symptom.** The purge rewrote partitions whose blocks never had that column, however old their exchange was. No release has it.

**Cause.** The fix of [Z103](bug-Z103-deleted-value-in-moved-partition.md) asked whether the table had ever dropped a column.

**Fix.** An exchange looks for the column in the content's manifests. A restore still assumes it, since it would have to read those of a whole table.

**Cost.** An exchange of an append-only content reads its manifests if its table has dropped a column.
