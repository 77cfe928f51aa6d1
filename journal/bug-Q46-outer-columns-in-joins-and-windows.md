# Q46: An outer column in an outer join or a window works only on the lookup path

- State: partly fixed
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Change: A correlated subquery can read an outer column in the condition of a `LEFT`, `RIGHT` or `LATERAL` join, and in a window call.
- Known issue: Unless it runs as a lookup, a correlated subquery fails with 0A000 if a join condition has both an outer column and a subquery, and the join is a `RIGHT JOIN` or its right input is a parenthesized join. Write a `LEFT JOIN` whose right input is a table or a subquery.

**Found by** a model-run test of queries.

**Symptom.** A correlated subquery with an outer column in the condition of a LEFT JOIN or in a window call
gave 0A000 on the general engine.

**Cause.** DuckDB binds no correlated column there.

**Fix.** `LocalizedColumns` selects those columns in a FROM item of one row, from which the condition or call
reads them (`correlated_subqueries.sql`). A grouped query completes its grouping in a subquery first. The
condition of an inner LATERAL join, or of a LEFT JOIN with a subquery, becomes a filter within the right
input, which must not be a join itself. A FULL JOIN has no input that is never padded with NULL.

**Cost.** None.
