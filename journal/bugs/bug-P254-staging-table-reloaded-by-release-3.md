# P254: A purge ends the history of an unrelated table if release 3 reloaded their common staging table with `DELETE` and `INSERT` in one transaction

- State: open
- Test: `tests/unit/history/received_rows_test.cpp::expected_failure_has_no_certain_receiver_after_a_reload_by_delete`
- Priority: 2
- Workaround: `TRUNCATE` each staging table after the upgrade.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Symptom.** The staging table keeps the purged table as its source, and passes it on to the next table that it loads. The fix of [P304](bug-P304-receivers-of-release-3.md) caused this.

**Cause.** The history of release 3 does not tell that `DELETE` from one of a few rows, so `removes_all_rows` does not count it as an emptying.

**Fix.** None has been built. Such a commit could turn the certain sources into possible ones, so that the purge fails as in [P903](bug-P903-indirect-receivers-of-release-3.md).
