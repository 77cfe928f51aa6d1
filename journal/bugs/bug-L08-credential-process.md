# L08: A stalled `credential_process` ended all reloads

- State: fixed
- Test: `tests/cluster/test_store_credentials.py::test_stalled_process_has_no_sockets_and_is_replaced`
- Change: A `credential_process` that takes 30 s is ended and called again, and inherits no listening socket.

**Found by** a model-run test of the operator's tools.

**Symptom.** After one call that never returned, the credentials expired without a message. During a
slow call, a restarted server could not bind its ports.

**Cause.** The AWS runtime runs the process on the calling thread, so the timeout was never reached.
Asio opens sockets without close-on-exec.

**Fix.** The call has its own thread. After 30 s its processes are killed, and the reload counts as
failed. All descriptors are marked close-on-exec before the call. A connection that is accepted
between that and the fork can still be inherited, for at most those 30 s.

**Cost.** None.
