# N12: An idle TLS connection took 101 KiB outside the budget

- State: fixed
- Test: `tests/cluster/test_tls_connections.py::test_idle_connections_keep_no_record_buffers`
- Change: An idle TLS connection keeps no record buffer.

**Cause.** The first guess, OpenSSL's buffers, was wrong: Asio already sets `SSL_MODE_RELEASE_BUFFERS`.
Its `ssl::stream` has two buffers of 17 KiB itself, and two more in a BIO pair. No option releases them.

**Fix.** `TlsStream` gives OpenSSL the descriptor, and uses Asio only to wait for readiness. OpenSSL
allocates a buffer for each record, and a record is copied twice less often. The stream tests that the
socket is open before each call, since a closed descriptor can be reused for another client.

6,000 idle connections take 48 KiB each, against 19 KiB without TLS. A histogram of the live allocations
shows no record buffer in the difference: the largest have 6,152, 5,576 and twice 4,424 bytes. That state of
OpenSSL is outside `--query-memory`, like the session's own 19 KiB. `--max-connections` bounds both.

Microseconds of CPU in the `io` and `tls` threads, as median and range of alternating pgbench runs on
a shared machine with 32 cores and a load of over 60:

| Each | Runs | Before | After |
|---|---|---|---|
| Lookup, 8 clients, Zipf keys | 16 | 21.5 (15.2–25.0) | 20.3 (14.8–25.5) |
| Lookup, 1 client | 5 | 26.6 (18.0–32.1) | 24.1 (15.2–29.3) |
| Result of 1 MiB | 5 | 1,275 (1,101–1,443) | 1,099 (1,083–1,184) |
| Login, RSA-2048 | 5 | 2,426 (2,301–2,708) | 2,271 (2,156–2,309) |

The differences for lookups are within the noise.
