# M20: A comparison with a long array ignored the timeout

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_timeout_ends_a_comparison_with_a_long_array`
- Change: `ANY` and `ALL` over a long computed array stop at a timeout or a cancel request.

**Found by** a model-run test of a lead.

**Symptom.** `g = ANY(ARRAY(SELECT ...))` with a million elements kept a core busy for over 20 s
after 57014, and `>` for 7 s.

**Cause.** Neither `pg_any` nor DuckDB's lambda functions checked for interruption within 2,048
rows. The first also converted the array again for each row.

**Fix.** `pg_any` checks for each row, and reuses an array that repeats. Patch 35 checks for each
2,048 elements of a lambda function.

**Cost.** None.
