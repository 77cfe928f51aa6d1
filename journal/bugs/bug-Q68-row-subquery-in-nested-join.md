# Q68: A row IN subquery in a nested join condition can fail with XX000

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[join_projections]`
- Change: Nested joins no longer fail with XX000 "Failed to bind column reference", as some below an inequality join with `ORDER BY ... LIMIT` did.

**Found by** a model-run test of queries.

**Symptom.** XX000 "Failed to bind column reference" during planning. `EXISTS` fails too.
A count over the same join, without `ORDER BY ... LIMIT`, succeeds.

**Cause.** The error disappears without any one of DuckDB's passes `filter_pushdown`, `statistics_propagation`
and `column_lifetime`. The last gives joins and filters projection maps, which select columns by position.
Statistics propagation then derives a filter from a join condition and pushes it down. That rebuilds each inner
join, and one that ends up below a filter or as a cross product loses its maps, so its parent selects other
columns. A second `column_lifetime` pass usually repairs this, but it stops at an inequality join.

It gives no wrong answer, by reading: expressions name their columns by table and index, so a missing one is an
error, and the inputs of set operations have no maps.

**Fix.** A patch makes the rebuilt join keep its output columns. Letting the second pass continue would change
the plans below every inequality join, and that pass also skips operators after a `DISTINCT`. The later versions
of the pass that a search found still stop there. Of 1,300 random queries, 600 of them of this shape, 5 failed
before and none after. None gave a wrong answer in either run.

**Cost.** None.
