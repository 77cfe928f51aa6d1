# Q24: OFFSET with a subquery is refused

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[subquery_limits]`
- Change: `OFFSET` accepts a subquery.

**Found by** a model-run comparison with PostgreSQL of the 6,000 queries that it accepts among the regression
tests that DuckDB added or changed after 1.4.4.

**Symptom.** `OFFSET (SELECT 5)` gave 0A000.

**Cause.** The printer adds a limit of 2^63 minus the offset, and DuckDB refuses a computed count above 2^62.

**Fix.** Computed counts are capped at 2^61.

**Cost.** None.
