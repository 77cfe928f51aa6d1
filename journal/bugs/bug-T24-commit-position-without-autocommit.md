# T24: The query after a commit was refused without autocommit

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit`, `test_primary_without_the_store_sends_writers_elsewhere`

**Found by** a model-run test of sessions and drivers, in the fix of T07.

**Symptom.** With psycopg's defaults, `SELECT fenceline_commit_lsn()` got 57P01 or 40001 after a
successful commit.

**Cause.** The driver sends BEGIN first, which a stopping server refused, and which ended the
query's exemption from freshness checks.

**Fix.** A stopping server accepts BEGIN and the end of a transaction, and refuses every other
statement in it. The exemption holds until a transaction writes.
The reset that the pool of asyncpg sends within each call is exempt too.

**Cost.** A client that stays in such a transaction delays the stop by up to its 5 s.
