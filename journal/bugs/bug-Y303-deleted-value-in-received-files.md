# Y303: An erased key stays in the bounds of a detached partition

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_table_that_has_received_a_deleted_value`

**Found by** a model-run test.

**Symptom.** A row was deleted, and its partition was then detached and updated. The purge of the parent succeeded,
and the key stayed in the current manifest of the detached table. Once the detach had expired, whole files could stay.

**Cause.** The purge took a table without a common object for one without a deleted value. Small changes keep the
bounds of a block, and an expired version shares nothing.

**Fix.** `ReceivedRows` follows which partitions have content of the purged table that no `VACUUM FULL` has rewritten
since. The statement rewrites those, and then purges. [Y308](bug-Y308-purge-forgets-expired-transfer.md) keeps that
knowledge beyond the history.

**Rejected.** 2BP01 would refuse purges that the manual lets succeed. Exact bounds would make a `DELETE` read its whole
block, and leave the index entries.

**Cost.** The first purge after a transfer rewrites the receiver, whose writers wait meanwhile. A transfer before the history began is
[Z103](bug-Z103-deleted-value-in-moved-partition.md).
