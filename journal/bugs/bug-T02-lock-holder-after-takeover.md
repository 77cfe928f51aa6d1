# T02: A transaction that was open across a takeover read its old table versions

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_takeover_fails_a_lock_holder`
- Change: A transaction that holds locks during a switchover or takeover fails with 40001, instead of reading old rows and committing.

**Found by** a model-run test of recorded histories.

**Symptom.** After a switchover, the transaction saw half of a later commit, its DELETE missed a row, and its
COMMIT succeeded. A dropped user kept reading.

**Cause.** A locked table is read from a private copy, which is valid only while this process orders all
writers. Only a proposal checked the epoch.

**Fix.** `LockValidator` learns the epoch of each slot before the catalog shows its commits. A transaction
consults it after each snapshot, after each wait, and at its commit. A commit without changes on a server
without the lease first reads the log to its end, since no slot write would reveal a takeover. Comparing each
base version with the snapshot was rejected: it takes time for each locked table, and misses a lost lock on a
table that nobody changed.

**Cost.** Two atomic loads for each statement of a transaction with locks. Such a transaction cannot commit
during a store outage, even without changes. A brief expiry of the lease fails no reads.
