# P202: A large COPY from Go's lib/pq lost its connection

- State: fixed
- Test: `tests/cluster/test_client_connection.py::test_stalled_copy_sends_only_notices_and_detects_a_closed_client`

**Found by** a model-run test.

**Symptom.** `pq.CopyIn` failed with "driver: bad connection" whenever the client was faster than the server.

**Cause.** Behind a full receive window, the server probes for a closed client with a ParameterStatus. During a COPY, lib/pq accepts only notices.

**Fix.** A COPY that consumes input needs no probe. One that consumes none sends a notice every second.

**Failed attempt.** A notice every 5 s caused [P702](bug-P702-closed-client-of-waiting-copy.md).

**Rejected.** Without any probe, the COPY of a killed client would keep its locks while it waits for another.

**Cost.** psql shows that notice.
