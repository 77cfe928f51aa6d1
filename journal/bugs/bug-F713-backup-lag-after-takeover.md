# F713: The lag of a stopped backup vanished at a takeover

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_lag_of_a_stopped_backup_outlasts_a_takeover`

Found by a model-run test. A threshold alert on `fenceline_backup_lag_seconds` resolved.

**Cause.** Only the process to which a backup had connected knew its time.

**Fix.** The holder stores that time in `lease`, and the next primary continues from it.

**Cost.** After the last backup of a database, the metric grows until `reincarnate`.

**Test.** `tests/faults/test_backup_damage.py::test_lag_of_a_stopped_backup_outlasts_a_takeover`.
