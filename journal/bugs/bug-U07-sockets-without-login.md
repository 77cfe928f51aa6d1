# U07: Sockets that never logged in used up `--max-connections`

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_sockets_without_a_login_do_not_count_as_connections`
- Change: `--max-connections` counts only the clients that have logged in.

**Found by** a model-run test of known issues.

**Symptom.** With 100 silent sockets and no session, the superuser got 53300.

**Cause.** Sockets counted from their acceptance.

**Fix.** The limit applies to registered sessions. It is checked before the exchange, and again at the
registration.

**Cost.** Sockets without a login are limited only by their 30 s and by the descriptor limit, as their
acceptance was before.
