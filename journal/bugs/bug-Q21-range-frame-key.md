# Q21: RANGE with an offset over a subquery gives XX000

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`
- Upgrade: Compute a volatile sort key of a `RANGE` frame with an offset in a subquery in `FROM`.
- Change: A `RANGE` offset over a sort key with a subquery or a volatile function fails with 0A000.

**Found by** model-generated queries.

**Symptom.** `OVER (ORDER BY (SELECT 1) RANGE 1 PRECEDING)` failed with an internal error.

**Cause.** DuckDB copies the sort key into each bound, and cannot copy a subquery. A volatile key would have
another value in each copy.

**Fix.** Both are refused with 0A000. Computing the key in a subquery in FROM works.

**Cost.** None.
