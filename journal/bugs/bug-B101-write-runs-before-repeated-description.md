# B101: After a move, the proxy ran a write before it had compared the statement's description

- State: fixed
- Test: `tests/unit/proxy/session_relay_test.cpp`, `tests/cluster/test_proxy.py::test_execution_follows_repeated_description`

Found by a model-run test. A client sent Parse, Describe and Flush on the write port. A migration committed, the primary was killed, and the client sent Bind, Execute and Sync.
The client received 40001, but the write committed, and the binary `bigint` 1000 was stored as the `double precision` 4.94e-321.

**Cause.** The next server received the stored messages and the new ones at once, so the relay noticed the changed description while that server executed.

**Fix.** A server receives Execute or Query only after it has repeated every reply that the client has. The relay adds a Flush, because a server can defer BindComplete.
A reply that reaches the client after an Execute or a Query has been sent prevents a move, since its repetition could require the execution.
So no mismatch can follow a message that may commit, and 40001 always means that nothing has run.
