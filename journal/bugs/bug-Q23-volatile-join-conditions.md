# Q23: Volatile conditions are merged or repeated

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[volatile_conditions]`
- Change: A volatile function in a join condition or under `INTERSECT` is evaluated once for each row.

**Found by** a model-run comparison with PostgreSQL of the 6,000 queries that it accepts among the regression
tests that DuckDB added or changed after 1.4.4.

**Symptom.** `ON ... AND random() < 0.5 AND random() < 0.5` kept half of the rows, and a sample of one half
under INTERSECT kept a quarter.

**Cause.** DuckDB merges equal join terms, evaluates join operands once for each input row, copies a filter to
both inputs of a set operation, and rewrites `a = b OR (a IS NULL AND b IS NULL)`, all regardless of
volatility.

**Fix.** Each volatile join term is wrapped in a CASE of its own. Filters of a volatile plan are not pulled
up. DuckDB patch 16 restricts the rewrite.

**Cost.** A volatile equality cannot be a hash key, as in PostgreSQL.
