# F208: A correlated recursive query swapped its columns

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_recursion]`

**Found by** a model-run test.

**Symptom.** With `DISTINCT` or `LIMIT` in an uncorrelated first term, the outer value appeared in place of its column.

**Cause.** DuckDB's decorrelation put a cross product at the top of the term, the optimizer swapped its sides, and the
recursion reads its input by position.

**Fix.** Patch 43 adds the projection that the inputs of a set operation already got.

**Cost.** None.
