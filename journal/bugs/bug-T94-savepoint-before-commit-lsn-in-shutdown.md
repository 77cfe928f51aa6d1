# T94: A stopping server refused JDBC's savepoint before the query after a commit

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_stopping_server_answers_what_follows_a_commit`

**Found by** a model-run test of clients, in the fix of T24.

**Symptom.** With `autosave=always`, `SELECT fenceline_commit_lsn()` got 57P01 directly after a commit.

**Cause.** The driver sends `SAVEPOINT` first, which a stopping server refused.

**Fix.** It also answers `SAVEPOINT` and `RELEASE`.

**Cost.** None.
