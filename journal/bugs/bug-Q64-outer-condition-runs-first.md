# Q64: A condition on a subquery's column fails for rows that the subquery rejects

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_conditions]`
- Change: A condition on a computed column of a subquery runs after the subquery's `WHERE`, as if it were written after it.

**Found by** a model-run comparison with PostgreSQL during a check of lambda bodies.

**Symptom.** 22P02 for `SELECT * FROM (SELECT s::int AS n FROM t WHERE s ~ '^\d+$') u WHERE n IN (1, 5)`.

**Cause.** DuckDB's filter pushdown put the pushed conditions before those of the filter that it merged them
with.

**Fix.** A patch appends them instead. The suspicion that started the check, that a volatile or fallible call
in a lambda's body is overlooked, did not reproduce. The optimizer corrections' search for volatile calls now
includes those bodies all the same.

**Cost.** None.
