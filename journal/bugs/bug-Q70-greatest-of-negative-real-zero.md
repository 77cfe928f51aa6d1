# Q70: greatest of a real -0 is 0

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[negative_zeros]`
- Change: `greatest` and `least` keep the sign of a `real` zero.

**Found by** a model-run test of queries.

**Symptom.** The general engine returned 0, and the lookup path -0.

**Cause.** DuckDB restores a `real` result from its sort key.

**Fix.** The call is computed in double precision.

**Cost.** None.
