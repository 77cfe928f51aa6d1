# F122: `FOR UPDATE` locked in the order of the primary key

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_rows_are_locked_in_the_order_of_the_query`

**Found by** a model-run test.

**Symptom.** Two sessions that both locked rows in the order of their names got 40P01.

**Cause.** `LockingRun` sorted the keys.

**Fix.** With `ORDER BY`, it locks the keys in the order of the result. The locks of their partitions still come first, in one order.

**Cost.** None.
