# F714: `pg_last_xact_replay_timestamp()` was always NULL

- State: fixed
- Test: `tests/cluster/test_backup_replica.py::test_replay_timestamp_is_that_of_the_last_commit`

Found by a model-run test. PostgreSQL's usual lag query gave NULL on a replica that was cut off.

**Cause.** The function was a constant.

**Fix.** On a standby or a replica it returns the time of the last commit, which the history's state has.

**Test.** `tests/cluster/test_backup_replica.py::test_replay_timestamp_is_that_of_the_last_commit`.
