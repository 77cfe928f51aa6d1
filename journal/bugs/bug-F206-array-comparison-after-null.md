# F206: `array = ALL (subquery)` was wrong after a NULL array

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[array_subqueries]`

**Found by** a model-run test.

**Symptom.** `= ALL` and `<> ANY` had the wrong value for the rows that follow a NULL array, so a `DELETE` removed too
many rows.

**Cause.** The nested loop of DuckDB's mark join reused one vector for all left lists, and never cleared its NULL flag.

**Fix.** Patch 42 uses a new vector for each row.

**Cost.** None.
