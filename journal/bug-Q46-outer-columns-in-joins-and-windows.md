# Q46: An outer column in an outer join or a window works only on the lookup path

- State: partly fixed
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Change: A correlated subquery can read an outer column in the condition of a `LEFT` or `RIGHT` join, and in a window call.
- Known issue: Unless it runs as a lookup, a correlated subquery fails with 0A000 if it reads an outer column in a window call while it has `GROUP BY` or aggregates, in the `ON` of an inner `LATERAL` join, or in an outer join condition that also has a subquery. Move the grouping or the subquery into a subquery in `FROM`, and the inner join's condition to `WHERE`.

**Found by** a model-run test of queries.

**Symptom.** A correlated subquery with an outer column in the condition of a LEFT JOIN or in a window call
gave 0A000 on the general engine.

**Cause.** DuckDB binds no correlated column there.

**Fix.** `LocalizedColumns` selects those columns in a FROM item of one row, from which the condition or call
reads them (`correlated_subqueries.sql`). In a grouped query they would have to become keys, which changes an
empty input's result. A FULL JOIN has no input that is never padded with NULL.

**Cost.** None.
