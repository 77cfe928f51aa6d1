# F703: A lost block of the sequence counters left no recovery point

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_sequences_refuse_values_after_the_loss_of_their_counters`

Found by a model-run test. `reincarnate` said that the block held the users, and no option promoted the backup.

**Cause.** Every table of the schema `fenceline` counted as the table of the users.

**Fix.** Only the users exclude a point. No statement can repair the counters' table, so the point drops it, and says so. The snapshot lists the
counters of the sequences that exist or can be restored. Such a sequence fails with 55000 until `setval()` or `RESTART` gives it a position.

**Options.** Keeping the damaged table would have failed every sequence for good. Dropping it without the list would have repeated invoice numbers
without an error.

**Cost.** Such a recovery reads the last version of every relation. `pg_sequences` and `pg_dump` fail until each sequence has a position.

**Test.** `tests/faults/test_accepted_losses.py::test_sequences_refuse_values_after_the_loss_of_their_counters`.
