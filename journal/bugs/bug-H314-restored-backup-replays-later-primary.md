# H314: A backup that was restored in place replayed a later primary's remaining slots

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_slots_of_a_later_primary_are_not_replayed_on_a_restored_backup`

Found by a model-run test. `reincarnate` exited with 0, and the table was dropped again.

**Cause.** A backup did not record its last epoch, so `describe_later_epoch` skipped it.

**Fix.** The objects of [H301](bug-H301-backup-with-lost-slot.md) have that epoch. One precedes the slots of each new epoch, so an interrupted pass
causes no refusal.

**Options.** Publishing each new epoch with a checkpoint would have overwritten `checkpoint` at every takeover.

**Test.** `tests/faults/test_backup_damage.py::test_slots_of_a_later_primary_are_not_replayed_on_a_restored_backup`.
