# F116: `CREATE INDEX CONCURRENTLY` blocked writers behind an open transaction

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_concurrent_index_change_lets_writers_pass`, `test_concurrent_index_is_defined_beside_overlapping_writers`

**Found by** a model-run test.

**Symptom.** All later writers waited for as long as one earlier writer stayed open. `DROP INDEX CONCURRENTLY` did the same.

**Cause.** The change of the definition needs the exclusive lock of the table, and requests are granted in order.

**Fix.** Both request the lock with `LockWaitPolicy::kYield`. Such a request blocks nobody until the holders that it found have ended. It then blocks later requests for 100 ms, and
otherwise yields again with twice that time. It stays in the queue, so deadlock detection and `pg_blocking_pids` see it.

**Rejected.** Polling with `NOWAIT` never succeeds while writers overlap. Changing the definition under open writers would break the constant definition of a shared table.

**Cost.** Beside writers that overlap without a gap, new writers are delayed for up to the length of such a transaction.
