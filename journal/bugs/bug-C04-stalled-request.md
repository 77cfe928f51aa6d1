# C04: A stalled request was not retried

- State: fixed
- Test: `tests/faults/test_store_behavior.py::test_commit_succeeds_once_although_a_write_stalls`

**Found by** a model-run test after release 1.

**Symptom.** One held upload gave 40001 after 20 s, and delayed a switchover as long.

**Cause.** One attempt had the whole deadline.

**Fix.** A request without progress for 2 s is sent again on a new connection.

**Cost.** Duplicate requests during stalls.
