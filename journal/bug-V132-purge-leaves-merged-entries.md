# V132: the purge of a detached partition left its keys in the former parent

**Cause.** A merged index segment keeps the entries of a partition that has left, until a quarter of its entries are stale. After
`DETACH PARTITION`, `DROP TABLE` and `PURGE HISTORY` of one month in six, the purge succeeded, but the parent's current
version still had the key prefixes and value hashes of that month. An exchange leaves the same entries.

**Fix.** The purge fails with 2BP01 while a merged segment of another table names a purged object as a source. The message
names that table and `VACUUM FULL`, as it does for a clone.

**Remaining.** A source that the parent replaced before the detach was never an object of the purged table, and is not detected.
Neither is a merge that was in progress during the detach.
Refusing for every stale source would cover that, but a table with frequent corrections nearly always has one.
Dropping only the parent's merged segments would cover it too, and cost far less than `VACUUM FULL`. That needs a commit between
the planning of the purge and its record, and is not built.
