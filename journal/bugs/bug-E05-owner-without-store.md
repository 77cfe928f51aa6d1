# E05: A cache owner without the store was never bypassed

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_peers_read_the_misses_of_a_replica_without_a_store`

**Found by** a model-run test of the main job.

**Symptom.** While one replica lacked the store, the other replicas' p99 was 3 s.

**Cause.** Peers kept sending their misses to an owner that answered, but could not read.

**Fix.** Peers read the misses of such an owner themselves. The original reproduction, which fails
on release 1, passes.

**Cost.** None.
