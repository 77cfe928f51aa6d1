# T06: A pipelined COMMIT appeared after the documented check found it absent

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_transaction_of_a_closed_connection_does_not_commit_after_a_later_one`
- Change: A transaction whose connection is closed no longer commits after the client has checked its outcome.
- Upgrade: A client must wait for the reply to its commit before it closes or half-closes the connection; otherwise the transaction can be rolled back.

**Found by** a model-run test of recorded histories.

**Symptom.** A client sent its statements together with COMMIT, lost the connection, committed to the table
and found its row absent. The row then appeared.

**Cause.** The server ran buffered input without looking at the socket, and the transaction did not yet hold
the lock that orders it with the check. The monitor of C01 leaves up to a second.

**Fix.** Directly before its proposal, and so with all its locks, a commit polls the socket, and fails if the
client has closed it. No server can see a close that the network withholds, so docs/guarantees.md now leads
with a procedure that needs no ordering: a unique key in the transaction (T20).

**Cost.** One `poll` for each commit.
