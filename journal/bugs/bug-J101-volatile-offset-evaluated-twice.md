# J101: A volatile OFFSET or LIMIT was evaluated several times

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_limit_and_offset_are_evaluated_once`

**Found by** a model-run test.

**Symptom.** `LIMIT 1 OFFSET floor(random() * 1000) FOR UPDATE` returned no row or hundreds. Without the locking clause,
`OFFSET nextval('s')` took two values.

**Cause.** The generated SQL repeats both counts in its overflow checks, in `WITH TIES`, and since G102 in a column for
the rows to skip.

**Fix.** A materialized `WITH` query computes the volatile counts once, and each repetition reads it.

**Cost.** A volatile count beside `OFFSET` or `WITH TIES` fails with 0A000 in a correlated subquery or a recursive term.
