# Y501: A constant term makes a LEFT JOIN with a subquery quadratic

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[outer_join_subqueries]`

**Found by** a model-run test.

**Symptom.** `ON a = b + (SELECT 1) AND 1 = 1` took minutes. The fix of Y403 caused it, and no release has it.

**Cause.** That fix chose the lateral filter, although DuckDB drops a true constant.

**Fix.** A constant term is printed so that it reads the right input, which it then filters. That also covers a false one.

**Cost.** None.
