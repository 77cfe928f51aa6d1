# J603: Beside a worker with `NOWAIT`, a statement restarted for ever and delayed all other writers

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts`

Found by a model-run test. The fix of [J102](bug-J102-queue-worker-starves.md) caused it.

**Cause.** `NOWAIT` passed the exclusion, so the writers that cause restarts were no longer finite.

**Fix.** Every first write in a partition awaits it. In PostgreSQL too, `NOWAIT` concerns only the locks of rows.
