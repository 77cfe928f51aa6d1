# Y308: A purge misses a staging table once the exchange is older than the history

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_ends_the_versions_of_a_receiver_after_the_transfer_has_expired`

**Found by** a model-run test.

**Symptom.** A staging table was dropped six days after an exchange. Two days later, the purge of the parent succeeded,
and `AS OF` on the staging table still returned the erased row.

**Cause.** A release reduces transfers to undirected groups, which do not tell who has whose rows.

**Fix.** A release also records the tables whose content each table without partitions has, until it loses those rows.
The lineage of a purge starts from that record.

**Rejected.** Purging every dropped or emptied table of the group would end the history of unrelated ones (F502). A
record for each partition would have millions of entries. The rows that a partition has received are its table's to erase.

**Cost.** About 20 bytes in each `HISTORY` record for each such table. A table that was detached long ago loses its
history with each purge of its former parent, with a notice. Transfers that were released before this fix are unknown.
