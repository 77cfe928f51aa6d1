# T61: Other spellings of the query for the commit position were refused

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit`, `test_primary_without_the_store_sends_writers_elsewhere`
- Change: A server that is stopping or has lost its lease also answers `fenceline_commit_lsn()` with a schema, in quotes, in `CAST` and in `FROM`.

**Found by** a model's reading of the fix of [T07](bug-T07-refusal-after-commit.md).

**Symptom.** Directly after a commit, `SELECT pg_catalog.fenceline_commit_lsn()` and
`SELECT * FROM fenceline_commit_lsn()` gave 57P01 or 40001. Drivers generate the latter for a procedure call.

**Cause.** The query is recognized by its tokens, before it has a snapshot, and only the plain form was known.

**Fix.** The recognizer accepts those forms. A query that can read a table is still refused.

**Cost.** None.
