# F109: A cursor that restarted for memory read two positions

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_cursor_does_not_restart_at_the_position_of_a_later_read`

**Found by** a model-run test.

**Symptom.** In a transaction that had written a table, the cursor showed half of a transfer that followed its `DECLARE`.

**Cause.** A restart was allowed while the transaction had not written again. But a later read also moves the transaction's view of the table.

**Fix.** The portal compares the versions on which the views of its tables are based, and does not restart if one has moved.

**Cost.** Such a cursor fails with 53200 instead of waiting for memory, as it does after a later write.
