# F115: The locks of an idle transaction outlasted a takeover

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_locks_of_an_idle_transaction_end_at_a_takeover`

**Found by** a model-run test.

**Symptom.** Once its server was the primary again, writers waited for a transaction that could only fail.

**Cause.** `LockValidator` failed the holder at its next statement, but nothing told `LockTable`.

**Fix.** Each owner has a `LockLifetime`. An owner whose locks have ended, by a takeover or by a late commit, blocks nobody and stops waiting. One that has begun its commit keeps them until the decision.

**Cost.** Three atomic loads for each conflicting holder.
