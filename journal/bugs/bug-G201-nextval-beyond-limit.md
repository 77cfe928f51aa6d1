# G201: Under an outer `LIMIT`, `nextval` skips values in a correlated subquery, a shared `WITH` query, `VALUES` or `UNION ALL`

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_limit_ends_the_calls_of_nextval`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[G201]` (expected failure)
- Priority: 3
- Workaround: Limit the rows in a subquery, and call `nextval` in the outer query.

**Found by** a model-run test.

**Symptom.** `nextval` in a subquery under an outer `LIMIT` skipped values.

**Cause.** DuckDB evaluates a call for a chunk of 2,048 rows before the limit sees any.

**Fix.** The optimizer gives a volatile session function one row at a time if a `LIMIT` or `EXISTS` can end its pipeline
(`split_into_single_rows`). A volatile `WITH` query that only the `FROM` of its own limited query reads is inlined.
DuckDB starts the later inputs of a `UNION ALL` even if the limit has all its rows, so each took one value. A counter below the limit now ends them before their first call.

**Failed attempt.** That counter cannot serve the remaining forms. In a correlated subquery the limit is a filter on a window, above the rows of all outer rows, and a shared `WITH` query is complete before its first reader starts.

**Cost.** Such a query passes single rows up to its limit: 1.9 s instead of 0.8 s for 200,000 rows, in one run. Values are still skipped in a correlated subquery, a shared
`WITH` query, `VALUES`, and a `UNION ALL` with an input that sorts or aggregates. Of 700 generated unions, 151 now take the values of PostgreSQL, and 174 still differ.
