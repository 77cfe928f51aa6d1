# H402: `LIMIT 1 FOR UPDATE` starved on a moving queue

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_statement_ends_although_each_run_finds_another_changed_row`

**Found by** a model-run test.

**Symptom.** A worker whose query took longer than the transactions of the other workers got no job.

**Cause.** The fix of F112 covered only `SKIP LOCKED`. Each run found a head that was deleted before the run locked it.

**Fix.** That of H401.

**Cost.** That of H401.
