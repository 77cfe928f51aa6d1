# Y701: A purge misses a receiver that was emptied and then restored

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_receiver_that_was_emptied_and_restored`

**Found by** a model-run test.

**Symptom.** After `TRUNCATE` and `RESTORE` of a detached table, the purge of its former parent left a deleted value in it.

**Cause.** `ReceivedRows` gave a restore the sources of the present content, not those of the restored one.

**Fix.** It keeps the sources of a replaced content while an unreleased restore takes an earlier version of that table.

**Cost.** A restored table can count as a receiver of more tables than it is. While the removal is released and the
restore is not, the table is rewritten, but its former versions may stay; that was only read.
