# L89: A drain used the state from before a replica's restart

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_restart_ends_a_drain_before_the_next_call`

**Found by** a model-run test of the operator's tools.

**Symptom.** Just after a drained replica restarted, its next drain succeeded without effect, and
that of the other replica failed with 55000.

**Cause.** The pool's state is published every 500 ms, and still had the previous process's flag.

**Fix.** The call uses only a state whose members were listed after it began. The cluster test can miss the outdated
state on a slow machine, so `drain_ignores_a_state_from_before_the_call` in
`tests/unit/sql_engine/pool_functions_test.cpp` supplies that state itself.

**Cost.** A drain starts up to 500 ms later.
