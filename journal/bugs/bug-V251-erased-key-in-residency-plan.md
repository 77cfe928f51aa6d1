# V251: An erased key stayed in `residency-plan`

- State: fixed
- Test: Not recorded

A split key of the pool is the prefix of a row's primary key. If one customer has many rows, it includes the whole first column,
such as a login. The plan kept it after `DELETE`, `VACUUM FULL` and `PURGE HISTORY`, and so did its copy in the bucket. The
test of the runbook searched that object too, but its table was too small to be split.

**Fix.** After each purge, the primary discards its key samples, and looks up the split keys of all tables with spare quota. It merges
each range whose key begins no row into its predecessor, which it splits again later. A new primary of a database that has had a
purge repeats the lookups, so no progress is stored. A primary saves a plan only once a replica has connected to it.

**Rejected, on paper.** New ranges for the purged tables: with `--history-retention 0` the log does not name those tables, and new ranges for
all tables would refill the pool from the store.
