# Y904: An outer join with IS NOT DISTINCT FROM tests all pairs of rows

- State: open
- Test: `tests/faults/test_open_bugs.py::test_outer_join_with_a_null_safe_comparison_is_hashed` (expected failure)

**Found by** a model-run test.

**Symptom.** 80,000 rows take 10 s, against 0.04 s in PostgreSQL. If the condition of such a `MERGE` has a subquery, it fails with 0A000. No answer is wrong.

**Cause.** The parser makes it the negation of `IS DISTINCT FROM`, which DuckDB does not take for a join key.

**Fix.** None has been built. Printing the operator itself is left to try; it must still match a key of `GROUP BY`.
