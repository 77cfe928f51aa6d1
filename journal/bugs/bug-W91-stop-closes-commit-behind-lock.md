# W91: A stopping primary closed the connection of a commit that had waited for a lock

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_stopping_primary_answers_a_commit_that_waited_for_a_lock`

**Found by** a model-run test of the fix of L91.

**Symptom.** After `SIGTERM`, while log writes failed, an `ALTER TABLE` got 40001, and the `INSERT` behind it no SQLSTATE.

**Cause.** The stop ended the commit timeouts once. The next holder of the lock then proposed with a new timeout.

**Fix.** From then on, each new proposal fails at once with 40001.

**Cost.** None.
