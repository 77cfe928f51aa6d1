# T63: The query after a commit got 25006 if the driver sent BEGIN READ WRITE

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_former_primary_reports_a_commit_in_a_read_write_transaction`
- Change: A former primary answers `fenceline_commit_lsn()` directly after a commit, also if the driver sends `BEGIN READ WRITE` first.

**Found by** a model-run test of clients, in the fix of T24.

**Symptom.** After a switchover, a job could take the error as a failure of its committed transaction.

**Cause.** A candidate that is not the primary refuses that mode, so that clients reconnect.

**Fix.** It accepts the mode from a commit of the session until its next read or error. A write still gets 25006.

**Cost.** None.
