# F119: A statement that ran again took its advisory locks twice

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_discarded_run_leaves_no_advisory_lock`, `test_waiting_run_releases_no_advisory_lock`, `test_query_that_restarts_for_memory_locks_once`

**Found by** a model-run test.

**Symptom.** After `UPDATE ... WHERE pg_try_advisory_lock(id)` had waited, one unlock did not free a key. `RETURNING pg_advisory_unlock(id)` released its lock before the wait, and then returned false.

**Cause.** A restart discarded only the rows of a run.

**Fix.** `AdvisoryLocks` records what a statement changes, and `SessionEffects` undoes it. The locks stay in the lock table until the statement ends. Otherwise the second run could await
its own former lock behind a session that awaits its row.

**Cost.** A write releases a lock of its session at its end. A query that has released one cannot restart for memory, and gets 53200.
