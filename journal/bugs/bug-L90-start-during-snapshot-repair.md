# L90: A server that started before the repair of a snapshot exited

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_starting_server_waits_for_the_replacement_of_a_snapshot`
- Change: A server that needs a lost snapshot waits for the running primary to replace it, instead of exiting with status 3.

**Found by** a model-run test of the fix of R73.

**Symptom.** A replica or a standby exited with status 3, which systemd does not restart, and advised `reincarnate`.
The primary replaced the snapshot seconds later.

**Cause.** A missing snapshot always counted as an incomplete copy. A damaged one was already read again.

**Fix.** The read only fails, and is repeated, while another process of this incarnation has written
`lease` within two periods, which covers a takeover and a switchover. A lease that is absent, the server's own or of release 1 stops the server at once.
`verify` and `reincarnate` do not wait.

**Cost.** A server refuses a copy that lacks its snapshot two lease periods later. It answers no query meanwhile.
