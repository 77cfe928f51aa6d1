# J403: A second setval after ALTER SEQUENCE repeated the values of other sessions

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_second_setval_cannot_return_to_the_values_of_other_sessions`

**Found by** a model-run test.

**Symptom.** After an uncommitted `ALTER SEQUENCE ... MAXVALUE 1000` and `setval(500)`, `setval(1)` succeeded. The
values that other sessions took before the commit were returned again.

**Cause.** The first `setval` replaced the counter, and the check of H702 applied only to a shared one.

**Fix.** A replaced counter and its copies keep the committed definition. A position within its bounds is refused until
`RESTART` or the commit.

**Cost.** Such a `setval` fails with 0A000.
