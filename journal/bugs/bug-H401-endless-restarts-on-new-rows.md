# H401: A statement that runs again as a whole never ended beside a writer of new rows

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_statement_ends_although_each_run_finds_another_changed_row`

**Found by** a model-run test.

**Symptom.** An `UPDATE` with a subquery ran until `statement_timeout` while a client inserted matching rows and updated each once. The fix of F101 had extended this to volatile conditions and to subqueries without a table.

**Cause.** Progress relied on the locks of earlier runs, but each run found a row that none of them had seen.

**Fix.** From its fourth run on, a statement delays the new writers of the contended partitions: see [J102](bug-J102-queue-worker-starves.md).

**Failed attempt.** The first fix locked those partitions, and waited for their open writers for the duration of a run. That caused J102 and J103, and did not end the restarts beside a transaction that stayed open.

**Rejected.** Holding back commits does not help: the blocked writer has the lock of the very row that the run needs.

**Cost.** That of J102.
