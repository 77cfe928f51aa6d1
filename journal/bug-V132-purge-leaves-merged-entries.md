# V132: the purge of a detached partition left its keys in the former parent

**Cause.** A merged index segment keeps the entries of a partition that has left, until a quarter of its entries are stale. After
`DETACH PARTITION`, `DROP TABLE` and `PURGE HISTORY` of one month in six, the purge succeeded, but the parent's current
version still had the key prefixes and value hashes of that month. An exchange leaves the same entries.

**First attempt.** The purge failed with 2BP01 while a merged segment named a purged object as a source. That missed a source which
the parent had replaced before the detach, and asked for `VACUUM FULL` of the whole parent.

**Fix.** The purge first commits the drop of the merged segments of each table that it purges, and of any other that names a purged
source. It then plans again, and ends the former versions of those tables too. That reads each table's version once.

**Remaining.** The parent is not found if the detach has expired from the history, and so has each index segment that the partition had then.
`docs/history.md` lists that among what a purge does not reach.
