# P351: `backup` accepts a shorter backup of a diverged source

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_backup_of_a_diverged_copy_is_refused_without_a_new_slot`
- Change: `BackupLog::check_same_history`

**Found by** a model-run test.

**Symptom.** The command exited with 0 and copied nothing, if its target was the backup of a diverged copy and the source was a shorter backup.

**Cause.** Only the checksum chain of a new slot compared the histories. Without one, `fetch_log` returned the target's own state.

**Fix.** At each opening of the target, and after a change of the source's primary, a pass without a new slot compares the last slot, or else the state from the source's checkpoint.

**Cost.** A source that is a shorter backup of the same history is refused too, because it cannot be told from the original of a copy.
