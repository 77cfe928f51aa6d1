# Q44: LIKE ANY or > ALL of an array fails if it reads an outer column

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]`
- Change: `LIKE ANY`, `> ALL` and the like over an array can read a column of an outer query, or a subquery.

**Found by** a model-run test of queries.

**Symptom.** 0A000 "Referenced table not found".

**Cause.** The comparison was printed as a lambda, in which DuckDB binds no outer column and no subquery.

**Fix.** In such a query the operand is zipped with the elements, so the lambda reads only its parameter.

**Cost.** The array is evaluated three times there.
