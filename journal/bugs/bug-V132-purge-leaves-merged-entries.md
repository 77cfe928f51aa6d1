# V132: the purge of a detached partition left its keys in the former parent

- State: fixed
- Test: `tests/cluster/test_merged_index.py::test_purge_finds_the_former_parent_after_the_detach_and_the_segments_have_expired`

**Cause.** A merged index segment keeps the entries of a partition that has left, until a quarter of its entries are stale. After
`DETACH PARTITION`, `DROP TABLE` and `PURGE HISTORY` of one month in six, the purge succeeded, but the parent's current
version still had the key prefixes and value hashes of that month. An exchange leaves the same entries.

**First attempt.** The purge failed with 2BP01 while a merged segment named a purged object as a source. That missed a source which
the parent had replaced before the detach, and asked for `VACUUM FULL` of the whole parent.

**Fix.** The purge first commits the drop of the merged segments of each table that it purges, and of any other that names a purged
source. It then plans again, and ends the former versions of those tables too. That reads each table's version once.

**Second fix.** That missed the parent once the detach and the partition's segments of that time had expired. It also missed it after a
crash between the drop and the purge's record, because only a former version then had the merged segment. Now the release of a transfer
keeps its tables in a transfer group, which has only tables that exist or are in the history. The purge includes each connected table with a readable
version whose merged segment has a source that the table no longer has. With `--history-retention=0` every table counts as connected.

| Rejected without a measurement | Why |
|---|---|
| Apply that rule to all tables | The purge of a small table would end the history of each table that has an hourly exchange |
| Drop the merged segments at each detach or exchange | The hourly job would rewrite the whole merged index |

**Remaining.** A commit that bypasses the history records no transfer. So the parent is not found if the detach ran with `--history-retention=0`,
the partition's segments have been replaced, and the purge runs with a history. That has an expected failure. The transfers of a lost history segment are
missing in the same way. Making every commit with a transfer enter the history, as a restore does, should fix the first case; it was not tried.
