# M08: Canceled ordered aggregates kept part of the budget

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_refuses_and_frees_states_beyond_the_budget`
- Change: Canceled ordered aggregates release their memory.

**Found by** a model-run stress test.

**Symptom.** Megabytes stayed reserved after timeouts of a query with `percentile_cont` and `mode`.

**Cause.** TODO

**Fix.** TODO

**Cost.** None.
