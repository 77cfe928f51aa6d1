# Q22: mode() of a constant fails

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[aggregate_arguments]`
- Change: `mode()` accepts a constant.

**Found by** model-generated queries.

**Symptom.** 22023 for a text, and 0A000 for a number outside 0 to 1.

**Cause.** DuckDB checked the last argument of every ordered-set aggregate as a fraction.

**Fix.** DuckDB patch 15 checks only percentiles.

**Cost.** None.
