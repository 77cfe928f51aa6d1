# M08: Canceled ordered aggregates kept part of the budget

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_frees_states_of_groups_that_are_not_read`
- Change: Canceled ordered aggregates release their memory.

**Found by** a model-run stress test.

**Symptom.** Megabytes stayed reserved after timeouts of a query with `percentile_cont` and `mode`.

**Cause.** That query runs as a hash aggregate, which leaked the states that it had not scanned.
Those of an ordered aggregate hold its rows.

**Fix.** The fix of M04. 600 statements with timeouts leaked 31 MB before, and 1,500 leak nothing
now.

**Cost.** None.
