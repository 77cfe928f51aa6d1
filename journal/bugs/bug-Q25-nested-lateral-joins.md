# Q25: A join of LATERAL items after a comma matches the wrong rows

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[lateral_joins]`
- Change: A join of `LATERAL` items or functions that read a table before a comma no longer returns wrong rows.

**Found by** model-generated FROM clauses, after a test of a later DuckDB showed an internal error that was
reported as 0A000.

**Symptom.** In `FROM a, LATERAL (...) b JOIN LATERAL (...) c`, where both read `a`, rows were lost or added.
28 of 6,088 generated queries were wrong, and 52 failed.

**Cause.** DuckDB finds the correlated columns of the right input by position, and miscounts it if that input
is a join with a lateral item, instead of a subquery.

**Fix.** DuckDB patch 17 finds them by their binding. 5,308 generated queries then matched PostgreSQL.

**Cost.** None.
