# L06: A former primary answered writes with 40001 or 0A000

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_primary_without_the_store_sends_writers_elsewhere`
- Change: A former primary answers writes and `BEGIN READ WRITE` with 25006, also without the store, so clients reconnect.

**Found by** a model-run test of clients.

**Symptom.** Clients retried on the same connection for the whole fault.

**Cause.** The wait for the latest position failed before the statement was planned and known to be a write.
`BEGIN READ WRITE` followed a PostgreSQL standby.

**Fix.** If that wait fails, the keywords of the statement decide between 25006 and 40001. Planning in the
stale catalog was rejected, because it lacks newer tables. On a candidate, `READ WRITE` gives 25006; a replica
keeps 0A000.

**Cost.** None.
