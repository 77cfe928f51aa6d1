# Q46: An outer column in an outer join or a window works only on the lookup path

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[outer_join_subqueries]`
- Change: A correlated subquery can read an outer column in the condition of a `LEFT`, `RIGHT` or `LATERAL` join, and in a window call.

**Found by** a model-run test of queries.

**Symptom.** A correlated subquery with an outer column in the condition of a LEFT JOIN or in a window call
gave 0A000 on the general engine.

**Cause.** DuckDB binds no correlated column there.

**Fix.** `LocalizedColumns` selects those columns in a FROM item of one row, from which the condition or call
reads them (`correlated_subqueries.sql`). A grouped query completes its grouping in a subquery first. The
condition of an inner LATERAL join, or of a LEFT JOIN with a subquery, becomes a filter within the right
input. With an outer column and a subquery, so does that of a RIGHT JOIN, whose inputs are exchanged, and that of a join whose
nullable input is a join (`filter_input`). A FULL JOIN has no input that is never padded with NULL.

**Cost.** None.
