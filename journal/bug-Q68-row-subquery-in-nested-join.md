# Q68: A row IN subquery in a nested join condition can fail with XX000

- State: open
- Test: `tests/cluster/test_refused_forms.py::test_plans_row_subquery_in_join_below_inequality_join`
- Known issue: A query can fail with XX000 if a join condition has `(a, b) IN (SELECT ...)` or `EXISTS` and that join is an input of an inequality join under `ORDER BY ... LIMIT`. Sort and limit the rows in the client.

**Found by** a model-run test of queries.

**Symptom.** XX000 "Failed to bind column reference" during planning. `EXISTS` fails too.
A count over the same join, without `ORDER BY ... LIMIT`, succeeds.

**Cause.** DuckDB's optimized plan no longer has the result column of a subquery's join. The pass that drops
it is not located.

**Fix.** None, for lack of time. The error disappears without the cross join in the other input of the
inequality join.

**Cost.** None.
