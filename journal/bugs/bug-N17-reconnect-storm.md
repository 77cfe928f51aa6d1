# N17: A reconnect storm of TLS clients never ended

- State: fixed
- Test: `tests/unit/server/handshake_queue_test.cpp`, `handshake_pool_test.cpp`, `tests/cluster/test_tls_connections.py::test_drops_a_closed_handshake_only_before_its_signature`
- Change: An overloaded server signs the newest TLS handshake first, and none whose client has closed.

**Cause.** Handshakes waited for the `tls` threads in order of arrival, without a bound. Once that wait
exceeded `connect_timeout`, each signature went to a client that had left, and its retry refilled the queue.

**Fix.** `HandshakeQueue` has the order, and `HandshakePool` the threads. The connection's own I/O
thread waits for the client, so a silent client takes no entry.

| Option, by reasoning only | Why not |
|---|---|
| Order of arrival, but skip closed clients | The head of the queue is always about to time out, so it leaves during its login. A lost client sends no FIN |
| A short queue that refuses the newest | It would refuse a burst of clients with long timeouts, which succeeds today |
| Newest first for every step | A signed handshake's last step would wait behind newer clients, which wastes the signature |
| Drop a closed client in every phase | A client may send a cancel request behind its last handshake message, and close |

RSA-4096, one `tls` thread, on a shared machine with 32 cores and a load of over 60:

| Load | Before | After |
|---|---|---|
| 660 attempts/s for 12 s with a timeout of 2 s: attempts that reached authentication, of 7,920, in 3 alternating runs | 49, 369, 57 | 2,911, 2,380, 2,825 |
| The server's descriptors when that load ended | 4,144 to 6,529 | 118 to 130 |
| Of 100 attempts in the next 2 s | 0 in each run | 100 in each run |

1,308 libpq clients with `connect_timeout=2` and retries now all log in within 8.5 s, against 6.5 s
with a timeout of 60 s (one run).

**Cost.** While an overload lasts, an old handshake can wait until the server's timeout of 30 s.
The HTTP listener still signs on its own thread, in order of arrival.
