# A109: A cache connection that stays silent behind a TCP proxy is never reopened

- State: open
- Test: None yet
- Priority: 3
- Workaround: Connect the servers without a proxy, or let the proxy close silent connections.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** A cache connection that stays silent behind a TCP proxy is never reopened. The healthy owner stays bypassed (60 s observed), or each report takes 12 s if only the connection for scans is silent.

**Cause.** `src/cache/peer_client.cpp`: `start_bypass` and `finish_request` never close a channel, and `send_probe` uses only the existing foreground one. Only `TCP_USER_TIMEOUT` ends a connection.
