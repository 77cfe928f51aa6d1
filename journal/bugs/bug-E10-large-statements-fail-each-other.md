# E10: Large statements that each fit failed each other

- State: fixed
- Test: `tests/cluster/test_memory_queue.py::test_runs_large_queries_in_turn`

**Found by** a model-run test of release 1.

**Symptom.** Nearly all of 2 to 8 large statements failed with 53200.

**Cause.** Each took part of the budget, and a refusal was final.

**Fix.** A refused statement waits for a grant and starts again; see
[query-memory.md](../query-memory.md#waiting-for-memory).

**Cost.** Repeated work.
