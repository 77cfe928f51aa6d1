# G103: `pg_try_advisory_lock` in a cursor, a correlated subquery or a shared `WITH` query locks more keys than in PostgreSQL

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_limit_ends_the_calls_of_advisory_lock_functions`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[G103]` (expected failure)
- Priority: 3
- Workaround: Limit the rows in a subquery, and lock in the outer query.

**Found by** a model-run test.

**Symptom.** `pg_try_advisory_lock` under `EXISTS`, an outer `LIMIT` or a cursor locked more keys than in PostgreSQL.

**Cause.** That of G201.

**Fix.** The optimizer gives a volatile session function one row at a time if a `LIMIT` or `EXISTS` can end its pipeline
(`split_into_single_rows`). A volatile `WITH` query that only the `FROM` of its own limited query reads is inlined. A
cursor computes ahead of its fetches, and DuckDB can suspend a pipeline only at its source or sink, after the call.
The later inputs of a `UNION ALL` no longer lock a key once the limit is reached; see G201.

A cursor would need the number of rows that the client requests. `RowStream::fetch_batch` has none, and both `DuckDbStream` and DuckDB's result buffer read ahead. Refusing such a cursor would break those that are read to the end.

**Cost.** A cursor, a correlated subquery and a shared `WITH` query still lock more keys.
