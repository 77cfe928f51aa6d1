# W21: `lock_timeout` missed two waits for the previous commit

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_lock_timeout_limits_a_commit_behind_the_previous_one`, `test_read_uses_the_current_lock_timeout`

**Found by** a model-run test of sessions and drivers, in the fix of W03.

**Symptom.** A write waited for a stalled predecessor without limit. A read used the timeout of the
last write.

**Cause.** The write was proposed behind its predecessor, after which no wait may end. Only writes
passed the setting to the transaction.

**Fix.** Each statement passes the setting. A proposed commit is withdrawn if a predecessor's uploads
outlast the timeout and 1 s. The first attempt awaited the predecessors before the proposal, which
caused [W22](bug-W22-lock-timeout-ends-group-commit.md).

**Cost.** A withdrawal fails the commits that build on it, with 40001.
