# R81: A lock that outlasted ROLLBACK TO did not order its holders

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_lock_that_outlasts_a_rollback_orders_reads_of_other_tables`

**Found by** a model-run test of the fix of W60, which caused it. No release has it.

**Symptom.** Two transactions that locked one table in turn committed the same invoice number.

**Cause.** After `ROLLBACK TO`, a read awaited the previous holder of the lock only if it read the locked table. That
holder's undecided commit can also change other tables.

**Fix.** A read of any table that the transaction has not opened awaits all predecessors. An opened table has its own.

**Cost.** After `ROLLBACK TO`, such a read waits for the previous holder's commit, as it did before W60.
