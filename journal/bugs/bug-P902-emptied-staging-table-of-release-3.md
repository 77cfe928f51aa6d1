# P902: A purge ends the history of a table that has only shared a staging table

- State: fixed
- Test: `tests/unit/history/received_rows_test.cpp`

**Found by** a model-run test. No release has it: the fix of [P304](bug-P304-receivers-of-release-3.md) caused it.

**Symptom.** Release 3 exchanged a partition of `lines` with a staging table, and emptied that. After the upgrade and
the expiry, the staging table loaded `payments`, whose history the purge of `lines` then ended.

**Cause.** No commit of release 3 removed a source from a receiver.

**Fix.** `infer_row_removals` derives those removals: the table has no row after the commit, was truncated or restored, or
is the source of a transfer. Both `ReceivedRows` and the lineage of a purge apply them.

**Cost.** The order within a commit is unknown. So a table gets no source from one that also truncates it, or gives it a
second source. Those transfers belong to [P903](bug-P903-indirect-receivers-of-release-3.md).
