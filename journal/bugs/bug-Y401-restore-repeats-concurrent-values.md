# Y401: A sequence repeats the values that other sessions take during a RESTORE

- State: fixed
- Test: `tests/cluster/test_concurrent_sequence_restore.py::test_restored_sequence_follows_the_values_of_other_sessions`

**Found by** a model-run test.

**Symptom.** Another session took 1,000 values between `RESTORE` and its commit, which then moved the sequence back.

**Cause.** `RESTORE` creates a counter, and chooses its first value when the statement runs. `nextval` takes no lock, and
uses the former counter until the commit.

**Fix.** The commit moves the new counter past the values that the former one has returned. In the same step it limits the
former one to the values before that, which covers the duration of the commit and statements that are still running.

**Rejected.** Advancing the former counter itself: a rollback would keep the gap. Letting `nextval` wait: the deadlock
detection would not see that wait.

**Cost.** The commit fails with 40001 if its transaction and another session have both taken the restored values. So does
a statement that began before the commit, once it reaches the limit.
