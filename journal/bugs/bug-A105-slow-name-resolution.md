# A105: Slow name resolution cuts replicas off from their peers, without a log message

- State: open
- Test: None yet
- Priority: 3
- Workaround: Give the servers IP addresses as their peer addresses, or use a local caching resolver.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** Slow name resolution cuts replicas off from their peers, without a log message. If lookups of a dead primary's name take 10 s, no replica connects to the new primary (90 s observed), and each polls the store about 38 times a second. A lookup that succeeds after 5 s never yields a connection.

**Cause.** `src/rpc/tls_channel.cpp`, `TlsChannel::connect`: `async_resolve` uses one thread for each event loop, `ProbeTransport::send_probe` queues a lookup every 3 s, and `kHandshakeTimeout` of 3 s includes the lookup.
