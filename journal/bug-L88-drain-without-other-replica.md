# L88: A drain stopped the planning after the last other replica died

- State: fixed
- Test: `tests/unit/residency/residency_planner_test.cpp`, `uses_a_draining_member_once_no_other_remains`

**Found by** a model-run test of the fixes of drains.

**Symptom.** The drain failed with 55000, and the surviving replica loaded no new table.

**Cause.** The planner kept its plan while every connected replica was draining.

**Fix.** After the other replica's grace period, it plans with the draining ones. The drain is not
undone: it continues when another replica connects.

**Cost.** None.
