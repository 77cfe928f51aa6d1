# F301: Sequence values ignored ORDER BY above 122,880 rows

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_sequence_values_follow_order_by`

**Found by** a model-run test.

**Symptom.** `INSERT ... SELECT ... ORDER BY` with a serial default numbered most rows out of order.

**Cause.** The statement ran on one thread, but DuckDB still divided the sorted rows among several tasks, which that
thread ran in turns. A filter also holds back small chunks unless its pipeline depends on the order.

**Fix.** `serialize_session_calls` puts a limit without bounds below each operator that calls a volatile session
function, which makes its pipeline one task that keeps the order. The printer sorts before the calls also with `DISTINCT
ON`, a set-returning call or a subquery in the same item, and no longer sorts afterwards, which reordered ties. It
refuses `nextval` in a query that sorts by a set-returning call.

**Cost.** That one form fails with 0A000.
