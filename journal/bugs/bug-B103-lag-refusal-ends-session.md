# B103: After a change of the password, a lag refusal ended a session of the proxy

- State: fixed
- Test: `tests/cluster/test_proxy.py::test_lag_refusal_keeps_session`

Found by a model-run test.

**Cause.** The proxy closed the refusing replica's connection before the next login, which every server then refused.

**Fix.** It keeps that connection, with the error unread, until another login has succeeded. If none does, the client receives the error and the session stays.
