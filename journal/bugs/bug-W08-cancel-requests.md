# W08: A cancel request failed over TLS, or hit the next statement

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_cancel_request_over_tls_ends_a_copy_without_input`
- Change: A cancel request over TLS no longer reports a failure, and one after Flush no longer cancels the next statement.

**Found by** a model-run test of clients.

**Symptom.** psycopg's `cancel_safe()` raised. A request after Execute and Flush failed the next statement.

**Cause.** Connections closed without close_notify, and the statement stayed active until Sync.

**Fix.** The server sends close_notify, and a statement ends when the server waits for input.

**Cost.** None.
