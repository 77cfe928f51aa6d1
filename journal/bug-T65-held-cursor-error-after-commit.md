# T65: COMMIT does not report the error of a cursor WITH HOLD

- State: partly fixed
- Test: `tests/cluster/test_held_cursors.py::test_error_after_the_buffered_rows_prevents_the_commit`
- Change: `COMMIT` evaluates about 1 MiB of the remaining rows of a `WITH HOLD` cursor, and an error in them rolls the transaction back.
- Upgrade: A `WITH HOLD` cursor starts its query at `COMMIT`, within that statement's timeout and memory limits. Close a cursor that you do not need before the commit.
- Known issue: An error after about the first 1 MiB of the remaining rows of a `WITH HOLD` cursor is reported by the `FETCH` that reaches it. In PostgreSQL it fails the `COMMIT`. Fetch all rows before the commit if that must depend on them.

**Found by** a model-run test of clients.

**Symptom.** A transaction commits although its held cursor divides by zero.

**Cause.** PostgreSQL stores the remaining rows at COMMIT. Here the cursor continued on its table versions.

**Fix.** Before it proposes its changes, a transaction buffers batches of each new held cursor until they reach 1 MiB,
in the session's memory budget. An error therefore always means a rollback
(`test_error_rolls_back_the_transaction_and_closes_the_cursor`). A larger cursor continues lazily: storing all rows
needs a spill file for results, also on replicas. Such a cursor computes ahead, so the conversion of its arrays no
longer observes the cancellation of other statements; no test forces that interleaving.

**Cost.** The transaction holds its locks during that evaluation. A large cursor holds the memory of its query from
the commit on, instead of from its first `FETCH`.
