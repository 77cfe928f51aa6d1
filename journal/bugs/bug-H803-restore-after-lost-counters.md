# H803: RESTORE failed after the loss of the sequence counters

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_tables_are_restored_after_the_loss_of_the_counters`

Found by a model-run test. After a recovery point had lost the sequences' positions, `RESTORE` of a table with a sequence could fail with 55000 for good.

**Cause.** A restore reads the position of each former counter, and `check_initial_position` refuses a lost one. `RESTART` gives the sequence another
counter, so nothing could write the former one.

**Fix.** The restore succeeds, and the loss passes to the sequence. One that the operator has positioned stays there, or advances to its position at the
restored version. If that is lost, it loses its own too (J902). A copy of a lost sequence, or another sequence that has to follow one, is lost too, and fails with 55000 until it
gets a position. Its new counter ID shares 8 bytes with the lost one, which needs no new field.

**Options.** Starting the copy at the restored version's position would repeat the values that were returned since.

**Cost.** Each such restore needs another `setval`.

**Test.** `tests/faults/test_accepted_losses.py::test_tables_are_restored_after_the_loss_of_the_counters`.
