# H105: `pg_terminate_backend` did not end a commit whose uploads stalled

- State: fixed
- Test: `tests/cluster/test_terminated_commits.py::test_termination_rolls_back_a_commit_whose_uploads_stall`

**Found by** a model-run test.

**Symptom.** The client lost its connection without 57P01 or 25P04, the table stayed locked, and the change committed later. `pg_cancel_backend` rolled it back.

**Cause.** The termination shut down the socket's input. The commit took that for a lost client, for which it withdraws nothing.

**Fix.** During a commit, a termination only cancels it. The input is shut down when the transaction ends.

**Cost.** None.
