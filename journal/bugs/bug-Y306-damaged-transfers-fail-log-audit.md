# Y306: Damaged transfers made `verify` and `reincarnate` call an intact log incomplete

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_damaged_transfer_of_each_slot_is_repeated`

Found by a model-run test. With 2% of the responses damaged and 600 slots after the checkpoint, `verify` exited with 1, and `reincarnate` asked to accept a loss.

**Cause.** `audit_stored_log` repeated only the whole pass, so every read of one pass had to be intact.

**Fix.** Each read of the log is repeated by itself, with the function that the backup already had (`retry_until_intact`).
Reading showed the same omission for the history's segments in `backup` and in the search for lost counters, for the sweep of a backup, and for the search for returned objects. They now repeat each read too, which has no test of its own.

**Test.** `tests/faults/test_backup_damage.py::test_damaged_transfer_of_each_slot_is_repeated`.
