# Q17: FILTER does not guard sort keys

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[aggregate_arguments]`
- Change: `FILTER` guards the `ORDER BY` and `WITHIN GROUP` keys of an aggregate, and works with `DISTINCT`.

**Found by** a model-run test of SQL.

**Symptom.** `WITHIN GROUP (ORDER BY a / b) FILTER (WHERE b > 0)` gave 22012. DISTINCT with ORDER BY and
FILTER gave 0A000.

**Cause.** DuckDB evaluates the inputs for all rows. Only plain arguments were wrapped in a CASE, so the sort
key also differed from its argument.

**Fix.** One function guards arguments and sort keys.

**Cost.** None.
