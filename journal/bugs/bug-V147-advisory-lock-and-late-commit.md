# V147: An advisory lock did not prevent a lost update after an unknown outcome

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_late_commit_fails_a_lock_holder`

A commit that times out (08007) releases its advisory locks while the primary keeps its lease. The next holder read the
former value, the commit appeared, and the holder overwrote it. `LockValidator` covered only transactions that had already written or locked a table.

**Fix.** Advisory locks are valid for one value of `get_unordered_lsn` instead of one epoch. A commit checks that too, because the
late commit can appear between the start of a statement and that of its transaction.

**Rejected.** Refusing locks while an outcome is unknown: on an idle database, no later slot would end that state.

Random faults of up to 2 s did not find this, because the commit timeout is 30 s.
