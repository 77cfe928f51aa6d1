# L100: The retry of an undone drain succeeded without another replica

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_drain_does_not_succeed_without_another_replica`

**Found by** a model-run test of the fix of L88.

**Symptom.** The last other replica died at the end of a drain. An immediate retry of the 55000
succeeded, and the replica then took its ranges back.

**Cause.** The replica counts as draining until its next report, and success was checked before the
other replicas were.

**Fix.** Success also needs another replica. The wait for a joining replica now starts when the last
one is lost, not with the call.

**Cost.** None.
