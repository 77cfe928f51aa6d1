# W09: The idle timeout closed the connection without 25P03

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_idle_timeout_reports_its_sqlstate`
- Change: `idle_in_transaction_session_timeout` reports 25P03 before it closes the connection.

**Found by** a model-run test of known issues.

**Symptom.** The client saw only the end of the stream.

**Cause.** A timer closed the socket.

**Fix.** The timer cancels the read, and the handler sends the error.

**Cost.** None.
