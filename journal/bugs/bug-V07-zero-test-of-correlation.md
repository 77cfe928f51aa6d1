# V07: corr and regr_r2 tested the product of two sums for zero

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[float_windows]`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** `corr` of the one pair (1, NaN) was NaN, where PostgreSQL gives NULL. For values near 1e-105 it was NULL.

**Cause.** The product of the two sums of squares is not zero if one is NaN, and can underflow if neither is zero.

**Fix.** Each sum is tested by itself, as in PostgreSQL.
