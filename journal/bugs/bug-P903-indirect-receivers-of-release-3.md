# P903: A purge misses some receivers of release 3 once the transfer has expired

- State: open
- Test: `tests/unit/history/received_rows_test.cpp` (`expected_failure_follows_a_detach_whose_commit_drops_the_parent`)
- Known issue: Once a transfer by release 3 has expired, a purge can miss its receiver if that transaction dropped the parent, truncated the receiver or exchanged it twice, or if the rows passed through another table with partitions. Run `VACUUM FULL` and a purge on each table that received a partition before the upgrade.

**Found by** a model-run test of the fix of [P304](bug-P304-receivers-of-release-3.md).

**Symptom.** The purge of the former parent succeeds, and the receiver's files keep the erased value.

**Cause.** A transfer of release 3 names two tables and no partition. A detach that drops the parent has the same
description as an attach to a new table, and no record tells which partition of an intermediate table had the rows.

**Fix.** None. Counting every such table as a receiver would end the history of unrelated ones, as in
[P902](bug-P902-emptied-staging-table-of-release-3.md). The first form could be decided by reading the table's version.

**Cost.** None.
