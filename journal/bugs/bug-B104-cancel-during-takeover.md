# B104: Canceling a statement that waits in the proxy for a takeover closes its connection, and that wait ignores `statement_timeout`

- State: open
- Test: None yet. Kill the primary, send a statement on the write port, and cancel it before the takeover.
- Priority: 3
- Workaround: Reconnect after that 57014; the statement has not run. Bound the wait with `--failover-timeout`.

Found by a model-run test.

**Cause.** Without a server, the proxy can only end the session: it cannot fail a transaction in the stored state, or read a setting from it.

**Fix.** None was tried. A server's report could carry the timeout. The proxy would then skip the request up to its Sync, answer it, and tell the next server that the transaction has failed.
