# Z302: IN evaluated the items after its first match

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_values]`

**Found by** a model-run test, which inferred it from the code.

**Symptom.** `v IN (0, 10 / v)` divided by zero.

**Cause.** DuckDB evaluates all items. PostgreSQL turns those that read a column into terms of an `OR`.

**Fix.** The binder does the same if an item can fail or is volatile.

**Cost.** Such a list has the limit of `OR`, 10,000 items that read a column.
