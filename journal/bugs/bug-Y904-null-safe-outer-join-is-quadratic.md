# Y904: An outer join with IS NOT DISTINCT FROM tests all pairs of rows

- State: fixed
- Test: `tests/cluster/test_null_safe_joins.py::test_outer_join_with_a_null_safe_comparison_is_hashed`

**Found by** a model-run test.

**Symptom.** 80,000 rows take 10 s, against 0.04 s in PostgreSQL. If the condition of such a `MERGE` has a subquery, it fails with 0A000. No answer is wrong.

**Cause.** The parser makes it the negation of `IS DISTINCT FROM`, which DuckDB does not take for a join key.

**Fix.** A conjunct of the condition of an outer join or `MERGE` is printed as the operator itself, for each field of a row (`print_join_term`). Other positions keep the negation, which must match keys of `GROUP BY`.
Of 2,780 generated joins and `MERGE` statements, none differed from PostgreSQL other than by 0A000, and 57 are no longer refused.

**Cost.** DuckDB computes a key for unmatched rows too, which would raise errors that PostgreSQL does not. So an operand that can fail, such as `a.x + 1`, still makes the join test all pairs, except in a `MERGE` with a subquery.
