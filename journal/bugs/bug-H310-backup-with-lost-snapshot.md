# H310: A backup with a lost or damaged snapshot or slot could not be repaired

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_next_run_repairs_each_lost_or_damaged_object_of_the_log`

Found by a model-run test. Every further run failed, and the source has no object of that key.

**Cause.** `open_log` failed unless it could read the target's log.

**Fix.** The run then continues as an interrupted first copy does: it finds the objects that the target has, writes a checkpoint, and sweeps. It first
compares the old pointer with the source's log. A damaged object of the log is overwritten.

**Test.** `tests/faults/test_backup_damage.py::test_next_run_repairs_each_lost_or_damaged_object_of_the_log`.
