# A114: A pool never writes again after a switchover

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_refused_write_ends_a_session_of_the_former_primary`
- Change: `QueryHandler::run`

**Found by** a model-run test.

**Symptom.** Each write on a pooled connection failed with 25006, for good.

**Cause.** The former primary kept its sessions, and a pool replaces only a closed connection.

**Fix.** The connection ends with that error if the session was ever told `in_hot_standby=off`, and the server is not the primary and knows another candidate. Closing all sessions at the switchover would lose `fenceline_commit_lsn()` of a commit that has just succeeded, and end readers. A sole candidate keeps its sessions, because it becomes the primary again.

A fatal error in every case was tried first. psycopg 3.2.3 drops its SQLSTATE, so a planned switchover left outcomes unknown. In a transaction block, the
error is therefore an ordinary one, and the connection closes after ReadyForQuery. Outside one, a client whose previous request ended within 50 ms gets one ordinary error first.

**Cost.** One or two writes fail on each connection. With psycopg 3.2.3, a fatal refusal has its message but no code.
