# A114: A pool never writes again after a switchover

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_refused_write_ends_a_session_of_the_former_primary`
- Change: `QueryHandler::run`

**Found by** a model-run test.

**Symptom.** Each write on a pooled connection failed with 25006, for good.

**Cause.** The former primary kept its sessions, and a pool replaces only a closed connection.

**Fix.** The error is fatal if the session was ever told `in_hot_standby=off`, and the server is not the primary and knows another candidate. Closing all sessions at the switchover would lose `fenceline_commit_lsn()` of a commit that has just succeeded, and end readers. A sole candidate keeps its sessions, because it becomes the primary again.

**Cost.** One write fails on each connection.
