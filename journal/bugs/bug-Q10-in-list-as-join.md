# Q10: An IN list of five constants fails in a shared WITH query, and escapes CASE

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[in_lists]`
- Change: An `IN` list on a `WITH` query that is used twice no longer fails with XX000.

**Found by** a model-run test of SQL.

**Symptom.** XX000 or a false 0A000 under a LIMIT; 22P02 or 22012 for rows that CASE excludes.

**Cause.** DuckDB turned the list into a join, which reads every row and which it copied with wrong column
bindings.

**Fix.** That rewrite is off, and a long list is a hash set (`in_list_plans.cpp`). One report of `XX000
Unsupported type for NumericValueUnionToValue` came from a query of this shape. Wrong bindings would explain
it, and 2,200 generated queries with IN lists under EXCEPT did not repeat it.

**Cost.** None.
