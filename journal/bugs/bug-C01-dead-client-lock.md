# C01: A dead client's statement kept its table lock

- State: fixed
- Test: `tests/cluster/test_client_connection.py::test_closed_client_loses_its_locks_and_its_pending_requests`

**Found by** a model-run test after release 1.

**Symptom.** Other writers waited for minutes.

**Cause.** Nothing looked at the socket during a statement.

**Fix.** `ClientMonitor` checks it every 500 ms during a statement or a transaction, and cancels the statement
of a lost client.

**Cost.** One timer for each busy connection.
