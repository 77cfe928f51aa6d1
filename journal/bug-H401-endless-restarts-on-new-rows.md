# H401: A statement that runs again as a whole never ended beside a writer of new rows

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_statement_ends_although_each_run_finds_another_changed_row`

**Found by** a model-run test.

**Symptom.** An `UPDATE` with a subquery ran until `statement_timeout` while a client inserted matching rows and updated each once. The fix of F101 had extended this to volatile conditions and to subqueries without a table.

**Cause.** Progress relied on the locks of earlier runs, but each run found a row that none of them had seen.

**Fix.** From its fourth run on, a statement first locks the contended partitions against writers, and releases them once it has locked its rows. It waits for that lock for at most the duration of its
shortest run, and otherwise runs without it, so an unrelated open transaction cannot make it hang. A transaction with earlier row locks begins three runs later, because its wait can close a cycle.

**Rejected.** Holding back commits does not help: the blocked writer has the lock of the very row that the run needs.

**Cost.** Writers of the partition wait for one run. Beside a transaction that stays open in that partition, the restarts can still continue until it ends.
