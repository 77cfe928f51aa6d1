# Q45: A report gets another session's cached result

- State: fixed
- Test: `tests/cluster/test_partial_aggregates.py::test_reports_equal_postgres_on_each_replica_and_when_repeated`

**Found by** a model-run test of queries.

**Symptom.** With `current_user`, `now()` or a function of the time zone under `LIKE ANY`, a report used
another session's result, or the owners' default settings.

**Cause.** DuckDB's traversals skip the body of a lambda, so the plan was accepted and encoded without the
settings. That encoding is the cache key.

**Fix.** Both checks use one traversal that includes lambda bodies.

**Cost.** None.
