# Y310: On a replica of a backup, AS OF a later time omitted commits

- State: fixed
- Test: `tests/cluster/test_backup_replica.py::test_time_after_the_last_commit_of_the_backup_is_refused`

Found by a model-run test. A time after the backup's last commit was answered from the backup's position, and the answer changed after the next backup.

**Cause.** `HistoryService` took the end of the log as proof that no earlier commit is missing. The log of a backup proves that only up to its last commit.

**Fix.** On a backup, a later time fails with 22023, as a later LSN does. The error names the time of the last commit.

**Rejected.** Recording the time of each pass would answer the times between the last commit and that pass, but an idle `--follow` would then write an object for each pass.

**Cost.** Such a time is refused even if the source has had no further commit.

**Test.** `tests/cluster/test_backup_replica.py::test_time_after_the_last_commit_of_the_backup_is_refused`.
