# W23: A commit waited for a table whose change it had rolled back

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_only_reads_of_a_rolled_back_table_wait_for_its_previous_writer`

**Found by** a model-run test of concurrent writers and drains, in the fix of W22.

**Symptom.** After `ROLLBACK TO`, the commit waited for a stalled upload of that table, or failed
with 55P03.

**Cause.** It kept the predecessor of every table that it had opened.

**Fix.** It does not await the predecessor of a table whose statement failed in its wait. The first fix omitted every
rolled-back table, which misordered commits: after a successful statement, the wait is necessary (T90).

**Cost.** None.
