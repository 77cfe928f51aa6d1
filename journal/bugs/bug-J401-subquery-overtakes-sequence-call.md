# J401: A subquery read the previous row's currval

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused`

**Found by** a model-run test.

**Symptom.** `UPDATE ... SET number = nextval('n'), label = (SELECT prefix || currval('n') FROM settings)` stored the
previous number. So did `MERGE`, an upsert, `INSERT ... SELECT` and `RETURNING`.

**Cause.** DuckDB runs an uncorrelated subquery before its row. The fix of H503 covers only a query without `FROM`.

**Fix.** The printer numbers the sequence calls in PostgreSQL's order. At run time, a call fails if a call of a subquery
with a greater number has already run for the same sequence, and one of the two reads while the other writes. Making
every such subquery correlated was rejected: it would also run the usual `(SELECT currval(...))` of another sequence for
each row of a bulk statement.

**Cost.** These statements fail with 0A000, and the call must move out of the subquery. A one-row `VALUES` still works.
