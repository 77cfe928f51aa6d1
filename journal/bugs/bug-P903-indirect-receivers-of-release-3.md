# P903: A purge misses some receivers of release 3 once the transfer has expired

- State: fixed
- Test: `tests/unit/history/received_rows_test.cpp`, `tests/unit/history/history_test.cpp`
- Change: A purge reaches each table that may have received a partition under release 3, or fails with 55000 and names it.

**Found by** a model-run test of the fix of [P304](bug-P304-receivers-of-release-3.md).

**Symptom.** The purge of the former parent succeeds, and the receiver's files keep the erased value.

**Cause.** A transfer of release 3 names two tables and no partition. A detach that drops the parent has the same
description as an attach to a new table, and no record tells which partition of an intermediate table had the rows.

**Fix.** `ReceivedRows` keeps the *possible sources* of each table beside the certain ones, and `RowHolder` stores them. They follow each later transfer, and end when the table is emptied, rewritten or purged.

| Possible receiver | The purge |
|---|---|
| Has no partitions | Rewrites it, and ends its history, as it already did while the transfer was in the history |
| Has partitions | Fails with 55000, and names `VACUUM FULL` and a purge of that table as the remedy |
| Has partitions, and its purge would in turn fail for this table | Rewrites all its partitions, and ends its history |

**Rejected.** Counting each possible source as a certain one would end the history of unrelated tables without a question, as in [P902](bug-P902-emptied-staging-table-of-release-3.md).
Refusing for every connected table would demand the rewrite of each archive that has ever shared a staging table.

**Limits.** A table that one commit has truncated and loaded is taken to pass on only the new rows. The purge of a staging table does not reach the partitions that it loaded under release 3.
Nothing is stored of a transfer that an earlier release has already expired. The upgrade step of release 4 covers all three.

**Cost.** The new field is optional. Release 4 ignores and drops it, and then behaves as before.
