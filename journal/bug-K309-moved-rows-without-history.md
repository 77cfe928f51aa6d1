# K309: Without a history, a running import misses rows that arrive from another table

- State: partly fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_refuses_files_whose_rows_arrive_during_an_import_without_the_history`

**Found by** a model-run test.

**Symptom.** A file was imported into a staging table and copied to the target between two batches, and the next
batch loaded it again.

**Cause.** An empty history counted as the proof that no other commit had happened.

**Fix.** If the user sees no history, a batch refuses a file that another table has loaded since the import began.

**Cost.** One query for each batch. Without a history, the rows of an older entry that reach an empty target during
its import are still not noticed.
