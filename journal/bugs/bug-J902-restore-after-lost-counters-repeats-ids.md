# J902: After the loss of the counters, RESTORE left a sequence below the restored rows

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_restore_passes_on_the_loss_of_the_position_at_its_version`

Found by a model-run test. If the position at the restored version was lost, the next `INSERT` repeated an ID. The fix of H803 had widened this from
`setval` to `RESTART` and to a replaced default.

**Cause.** The restore took any readable position of today for one that the operator had chosen, who had seen only today's rows.

**Fix.** If the position at the restored version is lost, the sequence loses its present one too, and fails with 55000 until the next `setval`. A copy of a
lost sequence is no longer exempt. Without the privilege of `setval`, the restore fails.

**Cost.** Another `setval` after each such restore, also if the sequence had not been used at that version.

**Test.** `tests/faults/test_accepted_losses.py::test_restore_passes_on_the_loss_of_the_position_at_its_version`.
