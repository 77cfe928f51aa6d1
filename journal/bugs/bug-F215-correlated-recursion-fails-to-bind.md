# F215: A correlated recursive query with a lateral join failed with XX000

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_recursion]`

**Found by** a model-run test.

**Symptom.** "Failed to bind column reference" if the recursive term read a subquery with a `LATERAL` item or a
correlated subquery of its own.

**Cause.** DuckDB added the outer columns to every dependent join of the recursive term, also to those in an
uncorrelated input, which never receives them.

**Fix.** Patch 43 adds them only to the joins that the decorrelation reaches.

**Cost.** None.
