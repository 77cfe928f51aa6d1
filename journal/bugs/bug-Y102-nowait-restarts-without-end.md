# Y102: `LIMIT 1 FOR UPDATE NOWAIT` restarted without end beside a faster consumer

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_every_kind_of_row_lock_delays_new_writers_after_many_restarts`

Found by a model-run test. Each run found that its row was deleted and its lock free.

**Cause.** The exclusion of [J102](bug-J102-queue-worker-starves.md) applied only to statements that wait for their locks.

**Fix.** Every conflict that restarts a statement marks its partitions for the exclusion, whatever the wait policy.

**Cost.** After three restarts, a `NOWAIT` statement can wait for the run of another excluding statement, as its first lock already could.
