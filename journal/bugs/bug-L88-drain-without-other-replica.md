# L88: A drain stopped the planning after the last other replica died

- State: fixed
- Test: `tests/unit/residency/residency_planner_test.cpp`, `uses_a_draining_member_once_no_other_remains`; `tests/faults/test_pool_failover.py::test_drain_that_loses_the_last_other_replica_is_undone`

**Found by** a model-run test of the fixes of drains.

**Symptom.** The drain failed with 55000, and the surviving replica loaded no new table.

**Cause.** The planner kept its plan while every connected replica was draining.

**Fix.** After the other replica's grace period, it plans with the draining ones. A call that fails
with 55000 cancels the drain that it requested. A call that only waits does not, since just after a
takeover the other replicas may not have connected yet.

**Cost.** An optional field in plan updates. An earlier replica ignores it, and continues its drain.
