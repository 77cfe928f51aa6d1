# P701: A retry got 23505 for a commit that the lease did not record yet

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_retry_waits_although_another_retry_has_the_lock_of_its_key`, `transaction_simulator_seeds`

Found by a model-run test, and by the transaction simulator. It was a regression of an attempt to fix [P103](bug-P103-duplicate-awaits-row-locks.md), and in no release.

**Cause.** If a third session held the key's lock, `INSERT` reported the duplicate without awaiting the commit of its row.

**Fix.** That attempt was undone.
