# F107: A committed transaction was answered with 57P01

- State: fixed
- Test: `tests/cluster/test_terminated_commits.py::test_session_that_ends_during_its_commit`

**Found by** a model-run test.

**Symptom.** A session with an advisory lock sent `COMMIT` in the extended protocol during a switchover. The commit took effect, the driver reported 57P01, and the documented retry applied it again.

**Cause.** A terminated session dropped the `Sync`, so its fatal error replaced ReadyForQuery. `pg_terminate_backend`, a lapse of the lease and `transaction_timeout` take the same path.

**Fix.** The connection records whether its current request has a commit that succeeded or has an unknown outcome. If so, it still answers the messages that run nothing, up to `Sync`. If it must end before that, its error is 08007.

**Cost.** None.
