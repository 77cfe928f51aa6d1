# F112: A slow `SKIP LOCKED` query never got a row

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_skip_locked_gets_a_row_behind_a_moving_head`

**Found by** a model-run test.

**Symptom.** A worker whose query took longer than the transactions of the other workers ran again without end.

**Cause.** A row that had changed since the snapshot restarted the query, which then met the same at the new head of the queue.

**Fix.** After one restart, such a row counts as locked, which it was during the run. The limit then grows at one position until a free row is found.

**Rejected.** Skipping in the first run too would return no row where PostgreSQL returns the one that was just updated.

**Cost.** None.
