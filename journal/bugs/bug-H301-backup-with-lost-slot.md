# H301: A backup that lacked a slot passed `verify`, and its promotion discarded the later commits

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_each_lost_slot_is_reported`

Found by a model-run test. Of 10 rows, the promoted database had 2, without any option or warning.

**Cause.** A pass publishes with its first slot, so a lost slot looked like an unfinished pass. Nothing recorded the end of a backup's log.

**Fix.** After each publication, the backup writes `ends/<next slot>-<epoch>`. The audit requires the slots below the last of those, so the loss of
the last slot is noticed too. A run adds that object to a backup of release 3. The next checkpoint deletes the older ones, and a promotion all.

**Options.** Rewriting `lease` in each pass would have reused the source's rule, but a target with Object Lock would keep each version, and a
promotion would take the backup for a primary.

**Cost.** One more small write for each pass that copies a slot. A copy of a backup that lacks its last slots and their `ends/` too still looks like
an earlier backup.

**Test.** `tests/faults/test_backup_damage.py::test_each_lost_slot_is_reported`.
