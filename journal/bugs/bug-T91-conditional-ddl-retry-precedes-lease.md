# T91: A retry with IF NOT EXISTS confirmed a commit that `lease` did not record yet

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_retry_without_a_lock_waits_until_the_lease_records_the_first_attempt`

**Found by** a model-run test of histories, in the fix of R80.

**Symptom.** A retried `CREATE TABLE IF NOT EXISTS` or `DROP TABLE IF EXISTS` succeeded. A copy that began afterwards lacked
the change, and was accepted.

**Cause.** Such a retry takes no lock, so it had no predecessor.

**Fix.** After DDL, a commit without a slot awaits each change of definitions that is visible but undecided. Awaiting every visible commit
would instead hold the locks of each `SELECT FOR UPDATE` during the lease writes of unrelated tables.

**Cost.** Such a commit can wait for one write of `lease` after concurrent DDL.
