# L91: A stopping primary closed the connections of undecided commits without an error

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_stopping_primary_answers_an_undecided_commit`
- Change: A primary that stops while the store fails answers each waiting commit with 40001 or 08007.

**Found by** a model-run test of commits.

**Symptom.** After `SIGTERM`, while writes of `lease` or of the log failed, the process exited after 15 s. Clients that
awaited a commit got a closed connection without a SQLSTATE.

**Cause.** The timeouts of a stop, 5 s and 10 s, end before the commit timeout of 30 s. Nothing waited for the replies
to commits that were decided during the step-down either.

**Fix.** Before it exits, the server ends the commit timeout of each undecided commit, and waits for the replies. The
15 s are unchanged: a store that recovers within them lets those commits succeed and the lease be released.

**Cost.** If another transaction is still open, a stop takes 100 ms longer, or 5 s with undecided commits.
