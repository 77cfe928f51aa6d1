# M90: A cursor that had waited for memory failed with 53200

- State: fixed
- Test: `tests/cluster/test_memory_queue.py::test_restarted_cursor_retains_rows_within_its_grant`

**Found by** a model-run test of cursors. No release has this restart.

**Symptom.** Of four concurrent cursors that each fit alone, some failed with 53200 "for the rows of a cursor":
in the first `FETCH`, or in the `COMMIT` of a cursor `WITH HOLD`, which rolled back its transaction.

**Cause.** The rows that a portal retains were charged to its session, after the query could no longer restart. The grant of
the restarted query can be all that the user may hold, so the session could reserve nothing.

**Fix.** Those rows are charged to the statement, and the first fetch reserves them within its attempt. For a held
cursor, the attempt includes all rows that `COMMIT` buffers. As documented, a cursor whose transaction has written both before and
after its `DECLARE` cannot restart, nor can any query after its first row.

**Cost.** Two comparisons for each query.
