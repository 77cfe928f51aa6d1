# T65: COMMIT does not report the error of a cursor WITH HOLD

- State: open
- Test: `tests/cluster/test_session_protocol.py::test_error_of_a_held_cursor_fails_the_commit`
- Known issue: An error in the query of a `WITH HOLD` cursor is reported by the `FETCH` that reaches it. In PostgreSQL it fails the `COMMIT`. Fetch all rows before the commit if that must depend on them.

**Found by** a model-run test of clients.

**Symptom.** A transaction commits although its held cursor divides by zero.

**Cause.** PostgreSQL stores the remaining rows at COMMIT. Here the cursor continues on its table versions.

**Fix.** None attempted. Storing the rows needs a spill file for results, also on replicas, and would refuse large
cursors that work now. Running the query once more at COMMIT proves nothing for volatile functions, and doubles
its reads while the transaction holds its locks.

**Cost.** None.
