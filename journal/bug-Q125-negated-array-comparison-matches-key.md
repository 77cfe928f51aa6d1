# Q125: A negated array comparison matches another key of grouping sets

- State: open
- Test: `tests/cluster/test_rare_differences.py::test_gives_the_values_of_postgresql`

**Found by** a model-run test of the fix of Q110, which caused it.

**Symptom.** With `k` for `a = ANY (...)`, `NOT k` is NULL in the subtotals of `ROLLUP (k, (k) = false)`. One
random query that repeats `NOT BETWEEN SYMMETRIC` inside a key differed too, and was not reduced.

**Cause.** Probably `normalize_conditions` matches the second key.

**Fix.** None was tried. The fix of Q110 stays: its commit corrected about 2,500 of 35,000 generated queries.

**Cost.** None.
