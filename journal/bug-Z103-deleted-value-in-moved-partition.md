# Z103: A deleted value stays in a partition that has moved to another table before the history began

- State: open
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_partition_that_has_received_a_deleted_value_before_the_history`

**Found by** a model's reading of the fix of [Y303](bug-Y303-deleted-value-in-received-files.md), and then reproduced.

**Symptom.** A row is deleted, and its partition then moves to another table with partitions. Once that transfer has
expired, the purge of the first table succeeds, and the files of the moved partition keep the value. `VACUUM FULL` and
`PURGE HISTORY` of the receiving table erase it.

**Cause.** A release records only tables without partitions as receivers.

**Fix.** None yet.

**Rejected.** A record for each partition would put millions of entries into every `HISTORY` record. A record for each
table would rewrite all its partitions, and end the history of every table that a permanent staging table has loaded.

**Cost.** Open, with an expected failure.
