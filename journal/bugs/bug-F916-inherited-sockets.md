# F916: A credential_process could inherit a client's socket

- State: fixed
- Test: `tests/cluster/test_listener_sockets.py::test_no_child_process_can_inherit_a_connection`

Found by a model-run test. It took a new connection between the marking of all descriptors and the start of the process.

**Cause.** Asio accepts and opens sockets without close-on-exec.

**Fix.** Accepted sockets and those to peers are created with `SOCK_CLOEXEC`.
