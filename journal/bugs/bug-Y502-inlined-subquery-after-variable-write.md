# Y502: An inlined subquery reads the nextval of a later row

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_that_would_overtake_a_sequence_call_is_refused`

**Found by** a model-run test.

**Symptom.** `SELECT nextval(series), (SELECT lastval())` gave row 1 the value of row 2. The fix of J801 caused it, and no
release has it.

**Cause.** Inlining relies on the refusal of a second write of one sequence. Each row can write another one, or none.

**Fix.** Only a write whose arguments are the same for all rows permits inlining.

**Cost.** Such a statement fails with 0A000, as before that fix.
