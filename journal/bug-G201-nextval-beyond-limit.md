# G201: nextval under an outer LIMIT skips values

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_limit_ends_the_calls_of_nextval`

**Found by** a model-run test.

**Symptom.** `nextval` in a subquery under an outer `LIMIT` skipped values.

**Cause.** DuckDB evaluates a call for a chunk of 2,048 rows before the limit sees any.

**Fix.** The optimizer gives a volatile session function one row at a time if a `LIMIT` or `EXISTS` can end its pipeline
(`split_into_single_rows`). A volatile `WITH` query that only the `FROM` of its own limited query reads is inlined.

**Cost.** Such a query passes single rows up to its limit. Values are still skipped in a correlated subquery, a shared
`WITH` query, `VALUES` and the later inputs of `UNION ALL`.
