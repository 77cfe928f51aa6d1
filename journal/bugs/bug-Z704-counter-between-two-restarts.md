# Z704: RESTORE repeats the values that a committed transaction took between two RESTARTs

- State: open
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_skips_the_values_between_two_restarts_of_an_earlier_transaction` (expected failure)

Found by a model-run review of the fix of [Z702](bug-Z702-restore-ignores-uncommitted-restart.md). The restored rows' own IDs are skipped as usual.

**Cause.** Each `RESTART` creates a counter. No committed definition names one that the same transaction has replaced, so the history cannot find it.

**Fix.** None was tried. The commit would have to record the last position of each such counter. A rewind of the committed counter would do that, but it would hide a preceding `setval` to the limit.

**Workaround.** Call `setval` after the restore.
