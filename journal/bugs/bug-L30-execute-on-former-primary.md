# L30: A former primary answered EXECUTE of a write with 40001

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_primary_without_the_store_sends_writers_elsewhere`

**Found by** a model-run test of sessions and drivers, in the fix of L06.

**Symptom.** `EXECUTE` and `EXPLAIN ANALYZE` of a write gave 40001, so the client did not reconnect.

**Cause.** Neither was recognized as a write.

**Fix.** Both are.

**Cost.** None.
