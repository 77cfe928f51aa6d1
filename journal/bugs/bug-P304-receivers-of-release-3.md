# P304: A purge misses a table that has received a partition under release 3

- State: fixed
- Test: `tests/cluster/test_release_3_history.py::test_purge_reaches_the_target_of_an_expired_transfer`

**Found by** a model-run test.

**Symptom.** Release 3 detached or exchanged a partition. After the upgrade, that transfer expired, or the receiver was purged.
A purge of the former parent then succeeded, and the erased value stayed in the receiver's files or history.

**Cause.** `ReceivedRows` read only `row_transfers`, which release 3 did not write. And `find_holders` took the rows of
such a transfer to have left its target at once, so any later purge of the target ended the connection.

**Fix.** A transfer of release 3 from a table with partitions to one without enters `ReceivedRows`, and so `row_holders`.
The commit's operations tell the two kinds apart. The target of such a transfer counts as still holding the rows.

**Not possible.** The fix needs the transfer in the history at the upgrade. Of a transfer that expired before the upgrade, no direction is stored. A target with partitions has no
record of which partition it was, and rewriting the whole table would rewrite an archive for its staging table.
For both, the upgrade step is `VACUUM FULL` and a purge of the receiver.

**Cost.** The first version caused [P902](bug-P902-emptied-staging-table-of-release-3.md). [P903](bug-P903-indirect-receivers-of-release-3.md) has the forms that it left.
