# L80: A drain waited for the grace period of another replica

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_drain_does_not_wait_for_an_absent_replica`
- Change: A drain no longer waits for a replica that is down, if another can take the second copies.

**Found by** a model-run test of client histories.

**Symptom.** While one replica was down, the drain of another took up to `--ownership-grace-period`.

**Cause.** The absent second owner of a range became its first owner, and the move waited for its
report.

**Fix.** An absent owner stays second, so that a connected replica takes over from the drained one.
A second test showed the same wait if that owner died during the drain, so its loss now cancels such a
move. A drain still waits if the absent replica is the only one that can hold a second copy.

**Cost.** None.
