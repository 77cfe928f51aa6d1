# W21: `lock_timeout` missed two waits for the previous commit

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_lock_timeout_limits_a_commit_behind_the_previous_one`, `test_read_uses_the_current_lock_timeout`

**Found by** a model-run test of sessions and drivers, in the fix of W03.

**Symptom.** A write waited for a stalled predecessor without limit. A read used the timeout of the
last write.

**Cause.** The write was proposed behind its predecessor, after which no wait may end. Only writes
passed the setting to the transaction.

**Fix.** With a `lock_timeout`, a commit awaits its predecessors before its proposal. Each statement
passes the setting.

**Cost.** Writers of one table that set `lock_timeout` share no log slots.
