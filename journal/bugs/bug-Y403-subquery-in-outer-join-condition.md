# Y403: A LEFT JOIN fails with 0A000 for a subquery in its condition

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[outer_join_subqueries]`

**Found by** a model-run test.

**Symptom.** `a LEFT JOIN b ON a.id = b.id AND a.x = (SELECT k FROM settings)` failed with 0A000.

**Cause.** The printer judged each term by itself. DuckDB accepts a subquery only in a term that filters the right input,
or if all other terms compare a value of one input with a value of the other.

**Fix.** The printer applies that rule to the whole condition, and otherwise filters the right input in a lateral subquery.

**Cost.** A lateral filter whose only equality has a subquery compares all pairs of rows.
`MERGE` has no lateral form, so each of its terms on one input becomes a comparison with a true value of
the other. It still refuses a subquery beside a term such as `a.x + b.x > 0`.
