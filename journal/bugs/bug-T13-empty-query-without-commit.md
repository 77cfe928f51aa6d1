# T13: An empty Query reported idle without a commit

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_empty_query_commits_the_statements_before_it`
- Change: An empty Query message commits the Execute messages before it.

**Found by** a model-run test of clients.

**Symptom.** The client got `INSERT 0 1` and the idle status, and the row was lost at the disconnection.

**Cause.** The implicit transaction was finished only with the last statement of a Query.

**Fix.** An empty Query finishes it too. Every other ReadyForQuery follows a commit or an error.

**Cost.** None.
