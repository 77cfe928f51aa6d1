# F217: A guard in AND or OR did not protect a boolean value

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_values]`

**Found by** a model-run test.

**Symptom.** `quantity = 0 OR 10 / quantity > 1` gave 22012 in a select item, `FILTER`, `SET`, `ORDER BY` and a
generated column.

**Cause.** DuckDB skips the remaining terms for a decided row only in a condition.

**Fix.** Patch 45 does so in a value too, if a later term can fail.

**Cost.** Such a value builds a selection vector for each term.
