# L24: A drain was refused just after a replica joined

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_drain_waits_for_a_replica_that_has_just_connected`

**Found by** a model-run test of drains.

**Symptom.** The call failed with 55000 although `fenceline.replicas` showed another replica.

**Cause.** The planner's state lags behind that view.

**Fix.** The call waits up to 10 s for a connected replica to become a member.

**Cost.** None.
