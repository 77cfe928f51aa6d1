# W23: A commit waited for a table whose change it had rolled back

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_commit_does_not_wait_for_a_table_whose_change_it_rolled_back`

**Found by** a model-run test of concurrent writers and drains, in the fix of W22.

**Symptom.** After `ROLLBACK TO`, the commit waited for a stalled upload of that table, or failed
with 55P03.

**Cause.** It kept the predecessor of every table that it had opened.

**Fix.** It awaits only those of the tables that it changes.

**Cost.** None.
