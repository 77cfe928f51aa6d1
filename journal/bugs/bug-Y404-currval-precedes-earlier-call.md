# Y404: currval in a WITH query or a set-returning call precedes an earlier nextval

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused`

**Found by** a model-run test.

**Symptom.** `SELECT nextval('n'), unnest(ARRAY[currval('n')])` returned the previous value. So did a `WITH` query that the
second input of `UNION ALL` reads, and a subquery beside `max(nextval('n'))`.

**Cause.** DuckDB runs these first, and only the calls in subqueries of expressions were checked.

**Fix.** Such calls get the rank of their first use, and are checked if another call precedes that. The guard of J801
covers the aggregate.

**Not changed.** A key of `ORDER BY` or `GROUP BY` precedes the select list. PostgreSQL does the same, unless its plan
needs no sort for that key.

**Cost.** These statements fail with 0A000.
