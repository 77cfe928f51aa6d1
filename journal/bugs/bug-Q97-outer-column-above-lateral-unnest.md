# Q97: A LATERAL subquery over unnest reads the wrong outer column

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[lateral_joins]`
- Change: A `LATERAL` subquery that unnests an outer array and has an outer column in its select list no longer returns another column's values or fails with XX000.

**Found by** a model-run test of queries, as an XX000. Random queries of that shape then showed wrong answers.
Release 1 has both.

**Symptom.** In `FROM (SELECT id, parent_id, ARRAY[...] items ...) a, LATERAL (SELECT id FROM unnest(items)) t`,
the subquery could return another column for `id`.

**Cause.** DuckDB's unnest rewriter replaces the join with an unnest over the outer rows. It removes the outer
columns from the subquery's projections and shifts the others, but does not update references to the removed ones.

**Fix.** A patch skips the rewrite if a projection has such a reference. Of 488 random queries, 36 were wrong
and 273 failed before, and none after. Another 863, with several arrays, filters and nested calls, also match
PostgreSQL.

**Cost.** These queries keep their join, which stores the outer rows.
