# H104: A replica's own clock decides whether it has replayed a time

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_replica_finds_a_commit_by_the_time_of_the_primary`

**Found by** a model-run test.

**Symptom.** A fast clock gave the row before an acknowledged update, and a slow one refused a commit's time
as in the future.

**Cause.** Both decisions compared the time with the local clock.

**Fix.** A time counts as replayed only if a replayed commit is not earlier. It is in the future only if it
follows the last commit too.

**Cost.** Each read of a time after the last commit reads the log's end.
