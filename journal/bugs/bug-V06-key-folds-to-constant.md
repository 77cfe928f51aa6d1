# V06: A grouping set key that folds to a constant gave a false NULL

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** With `ROLLUP (coalesce(1, id))`, `coalesce(1, id) IS NULL` was true in the total, also in release 2. PostgreSQL
gives false. Of 12,000 queries with randomly composed keys, 10 had other rows.

**Cause.** [The rule for constant keys](../grouping-set-keys.md) applied only to keys without a column. PostgreSQL folds first.

**Fix.** It applies to each key whose form simplification can change, also in the output of a subquery. Then none of 45,000 such
queries had other rows.

**Cost.** Such a key can only be one whole select item or sort key, even if it does not fold, like `a IN (b, c)`.
