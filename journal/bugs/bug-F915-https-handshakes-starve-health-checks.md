# F915: A flood of TLS handshakes from the address of a health checker fails some of its checks of `/ready`

- State: partly fixed
- Test: `tests/unit/server/handshake_queue_test.cpp::expected_failure_signs_most_checks_during_an_overload_from_their_source`
- Priority: 3
- Workaround: Check from another address, use an ECDSA key, or raise `--io-threads`.

Found by a model-run test. Under more handshakes than one thread can sign, 83 to 92% of the checks exceeded 1 s.

**Cause.** The listener signed on the control loop, in order of arrival, also for clients that had given up.

**Fix.** It has a `HandshakePool` of its own, which serves the newest client first and drops closed ones. Sharing that of the SQL listener would let a
storm of logins delay health checks. The pool serves the address with the fewest waiting handshakes first, and evicts from the one with the most.

**The first fix was incomplete.** It had no order among addresses, so a check had the same chance as any other handshake. At 900 handshakes/s with an RSA-4096 key, two
threads were saturated and signed 59% of them, and 42 to 75% of the checks failed.

**Still open.** A check from the address of the overload still has only that chance: before its signature, nothing distinguishes it. An ECDSA key or more `--io-threads` raise the rate that is an overload.
The SQL listener has no order among addresses,
because direct clients would then starve all those behind a proxy. Round-robin among addresses was rejected: with one handshake for each address, it is the order of arrival.

**Cost.** With TLS, `--io-threads` more idle threads. Each handshake scans the waiting addresses, at most 1,024.

**Test.** `tests/cluster/test_listener_sockets.py::test_https_listener_signs_no_closed_handshake` and `test_health_check_precedes_newer_handshakes_of_another_address`, `tests/unit/server/handshake_queue_test.cpp`
