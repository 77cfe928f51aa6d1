# Z103: A deleted value stays in a partition that has moved to another table before the history began

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_partition_that_has_received_a_deleted_value_before_the_history`

**Found by** a model's reading of the fix of [Y303](bug-Y303-deleted-value-in-received-files.md), and then reproduced.

**Symptom.** A row is deleted, and its partition then moves to another table with partitions. Once that transfer has
expired, the purge of the first table succeeds, and the files of the moved partition keep the value.

**Cause.** Only the history knew where files had come from, and a release records only tables without partitions as receivers.

**Fix.** The partition's record carries that fact, so it moves with the files, and lasts as long as they do. A content is
*append-only* until a row is removed from it. An exchange or a restore adds the table that it takes a content from to the
content's *source tables*, unless a partition receives an append-only content without a dropped column. A rewrite starts without any. A purge reads the
readable versions of the connected tables anyway. It rewrites each current partition with a purged table among its
sources, and ends the former versions of each table that has had one. This also fixes [Y702](bug-Y702-receiver-without-history.md).

**Rejected.**

- A record for each partition in the history's index would put millions of entries into every `HISTORY` record.
- A source for every transfer to a partition would make the purge of a permanent staging table rewrite all that it has ever loaded.
- A rewrite at the transfer would make an exchange copy data.

**Cost.** One byte in the record of an append-only partition, and an ID for each table that has passed on a content since
its last rewrite. A receiver is rewritten once, and loses its history once, however old the transfer is. Content of earlier releases
counts as not append-only, but the transfers that those releases made are known only while they are in the history.
