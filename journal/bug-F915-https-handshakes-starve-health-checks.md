# F915: TLS handshakes on the HTTP listener starved /ready

Found by a model-run test. Under more handshakes than one thread can sign, 83 to 92% of the checks exceeded 1 s.

**Cause.** The listener signed on the control loop, in order of arrival, also for clients that had given up.

**Fix.** It has a `HandshakePool` of its own, which serves the newest client first and drops closed ones. Sharing that of the SQL listener would let a
storm of logins delay health checks.

**Cost.** With TLS, `--io-threads` more idle threads.

**Test.** `tests/cluster/test_listener_sockets.py::test_https_listener_signs_no_closed_handshake`
