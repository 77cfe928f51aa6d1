# T07: 57P01 or 40001 was reported for a job that had committed

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit`
- Change: A server that is stopping or has lost its lease still answers `DEALLOCATE` and `SELECT fenceline_commit_lsn()`, so a committed job no longer ends with 57P01 or 40001.

**Found by** a model-run test of recorded histories.

**Symptom.** During SIGTERM, psycopg raised 57P01 from a call that had committed. The hourly job ended with
57P01 or 40001 after its COMMIT.

**Cause.** psycopg sends DEALLOCATE ALL after a DROP, and the job sends `SELECT fenceline_commit_lsn()`. A
draining server refused every request, and one without the lease every query.

**Fix.** Draining refuses statements instead of requests, and exempts these two; Close and Sync pass as well.
Outside a transaction, the query of the commit position takes no snapshot and waits for no position. The
server can still exit between the two requests, which the client sees as a lost connection, an unknown
outcome.

**Cost.** None.
