# K309: Without a history, a running import misses rows that arrive from another table

- State: fixed, except for a replacement of equally many rows
- Test: `tests/cluster/transfer/test_import_proof.py::test_refuses_files_whose_rows_arrive_during_an_import_without_the_history`

**Found by** a model-run test.

**Symptom.** A file was imported into a staging table and copied to the target between two batches, and the next
batch loaded it again.

**Cause.** An empty history counted as the proof that no other commit had happened.

**Fix.** Without a complete history, a batch refuses a file that another table has loaded since the import began. For an older entry it
requires that the target's definition version is unchanged, and that its row count is the initial one plus that of the committed batches.
One statement reads the count and the ledger, so parallel batches and unknown outcomes do not disturb it.

**Rejected.** Refusing all older entries would stop each import of shared files into an empty table at its second batch, also for a user who only
lacks `SELECT`. One transaction for all of them would be neither resumable nor bounded.

**Cost.** Such a batch also refuses after an unrelated concurrent write or structure change.

**Open.** Without a history, a count cannot show that a session has deleted imported rows during the import and inserted exactly as many from the other table.
