# K309: Without a history, a running import missed rows that arrived from another table

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_refuses_files_whose_rows_arrive_during_an_import_without_the_history`, `::test_replacement_of_equally_many_rows_doubles_no_file_without_the_history`, `::test_replacement_of_equally_many_rows_doubles_no_file_without_retention`

**Found by** a model-run test.

**Symptom.** A file was imported into a staging table and copied to the target between two batches, and the next
batch loaded it again.

**Cause.** An empty history counted as the proof that no other commit had happened.

**Fix.** Without a history, the files that another table has loaded go first, in one transaction. It commits only if the table's row count equals its own.
No session can delete uncommitted rows, so that count is a proof. A later batch with such a file is refused.

**Failed attempt.** Each batch compared the row count with the sum of the committed batches. That missed a session that deleted imported rows and inserted equally many from the other table.

**Rejected.** Refusing all older entries would stop each import of shared files into an empty table at its second batch, also for a user who only
lacks `SELECT`. The table's `version_key` also changes with compaction, and cannot be read atomically with a batch's commit.

**Cost.** Those files load with one job, and a failure repeats them all. The former batches could not be resumed either, since the table then had rows.
More than 750 entries can lock the ledger until the commit. If an import outlasts `--history-retention`, its later batches with such files are refused. The manual's declaration avoids all of this.
