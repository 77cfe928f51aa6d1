# J601: With a `lock_timeout`, `SKIP LOCKED` skipped free rows

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts`

Found by a model-run test. It ran beside statements with many restarts.

**Cause.** Its wait for the exclusion of [J102](bug-J102-queue-worker-starves.md) timed out with the code of a busy row.

**Fix.** That wait ignores `lock_timeout`. PostgreSQL has no such wait, so it gives no error either.

**Cost.** Only `statement_timeout` bounds that wait.
