# N08: EXISTS over an unbounded recursion ran until the timeout

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[recursive_queries]`

**Cause.** Three, which also apply to `LIMIT`. DuckDB's filters and joins buffer small results. Its streaming limit finishes
only at the row after its last. And it computes all rows of a `WITH` query that has two references.

**Fix.** Patch 39 disables the buffering in a pipeline that reads a recursion, and ends a limit at its last row. An
uncorrelated `EXISTS` or unsorted `LIMIT` reads its own copy of a recursive query that is not volatile.

**Cost.** Each such reference repeats the recursion. A correlated `EXISTS` and `x < ANY (...)` are joins, which still read
the whole recursion and end with the timeout, where PostgreSQL can stop early.
