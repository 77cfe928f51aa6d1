# L20: A full cache disk blocked a drain

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_drain_ends_although_a_next_owner_cannot_write`

**Found by** a model-run test of histories under faults.

**Symptom.** `fenceline_drain_replica` never returned while another replica's cache writes failed.
Release 1 has no drain.

**Cause.** A next owner took its ranges with incomplete copies only if it had used up
`--disk-cache`. Failed writes were retried without limit.

**Fix.** A replica also counts as full once a write fails again after a pause, until one succeeds.

**Cost.** None.
