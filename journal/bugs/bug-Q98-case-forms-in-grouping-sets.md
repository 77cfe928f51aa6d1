# Q98: Equivalent forms of CASE count as one key of grouping sets

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[grouping_sets]`
- Change: `CASE x WHEN 1 ...`, `CASE WHEN x = 1 ...` and `nullif` are different keys of grouping sets, as in PostgreSQL.
- Upgrade: Write a `CASE` or `nullif` in the same form in the select list and in `GROUP BY`, or in the `ORDER BY` of `SELECT DISTINCT`, as PostgreSQL requires.

**Found by** a model-run test of queries.

**Symptom.** With both forms as keys, `GROUPING` and the NULLs of the totals differed from PostgreSQL's.

**Cause.** The binder reduces these forms to one kind of node, and they print as the same SQL.

**Fix.** The node records its form. With grouping sets, a projection computes each key that has a `CASE`, so
DuckDB cannot match it by its text. Other forms that the binder rewrites were not examined.

**Cost.** A query that groups by one form and selects the other now fails with 42803, as in PostgreSQL.
