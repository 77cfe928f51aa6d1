# J802: An assigned subquery or a WITH query read the previous currval

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused`

**Found by** a model-run test of the fix of J401.

**Symptom.** `SET id = nextval('s'), (k, alias) = (SELECT 'b', currval('s'))` stored the previous number.

**Cause.** Such a subquery is printed before the assignments, and a `WITH` query before its reader, so their calls
ranked too early.

**Fix.** Their calls get the rank of the first read of their result.

**Cost.** These statements fail with 0A000, as those of J401 do.
