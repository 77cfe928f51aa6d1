# F309: setval got the error of a concurrent nextval

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_setval_ignores_the_failure_of_a_reservation`

**Found by** a model-run test.

**Symptom.** `setval` of a valid value failed with 2200H near the maximum.

**Cause.** It awaits an earlier reservation before its own write, and reported the failure of that.

**Fix.** It reports only the failure of its own write.

**Cost.** None.
