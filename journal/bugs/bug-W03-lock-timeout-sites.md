# W03: `lock_timeout` was ignored by several waits

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_lock_timeout_limits_the_wait_for_the_previous_commit`
- Change: `lock_timeout` also limits the wait for the previous writer's commit.

**Found by** a model-run test of recorded histories.

**Symptom.** Waits for users, schemas, new names and a pending commit outlasted the timeout.

**Cause.** Only the lock of a table applied it.

**Fix.** `Transaction` applies it to every lock, and to each predecessor.

**Cost.** None.
