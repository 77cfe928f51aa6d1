# Q110: NOT IN matches the key IN of a grouping set

- State: open
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_values_of_postgresql`
- Known issue: If `IN` or `BETWEEN` is a key of grouping sets, its negation or another spelling can be NULL in other subtotals than in PostgreSQL. Compute the key in a subquery.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** `k NOT IN (1, 2)` is NULL in the subtotal of `k, ROLLUP (k IN (1, 2))`. PostgreSQL also
merges the keys `k IN (1)` and `k = 1`.

**Cause.** `NOT IN` is bound as the negation of `IN`.

**Fix.** None attempted.

**Cost.** None.
