# H504: A term that both sides of OR share ran before its guards

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_values]`

**Found by** a model-run test.

**Symptom.** `(quantity = 1 AND 10 / quantity > 1) OR (quantity = 2 AND 10 / quantity > 1)` gave 22012 as a value.

**Cause.** DuckDB's distributivity rule moves the shared term first.

**Fix.** If that term can fail and the `OR` is no conjunct of `WHERE`, the printer hides the first side in a `CASE`.

**Cost.** None.
