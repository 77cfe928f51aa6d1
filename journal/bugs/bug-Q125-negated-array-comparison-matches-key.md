# Q125: A negated array comparison matches another key of grouping sets

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`

**Found by** a model-run test of the fix of Q110, which caused it.

**Symptom.** With `k` for `a = ANY (...)`, `NOT k` is NULL in the subtotals of `ROLLUP (k, (k) = false)`. One
random query that repeats `NOT BETWEEN SYMMETRIC` inside a key differed too, and was not reduced.

**Cause.** Probably `normalize_conditions` matches the second key.

**Fix.** The form fails with 0A000: see [the keys of grouping sets](../grouping-set-keys.md).

**Cost.** The refusals listed there.
