# W60: After ROLLBACK TO, statements still waited for the rolled-back table

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_only_reads_of_a_rolled_back_table_wait_for_its_previous_writer`
- Change: After `ROLLBACK TO`, statements that read only tables that the transaction still writes or locks no longer wait for the previous writer of a rolled-back table. Nor does `COMMIT`, if the statement on that table timed out.

**Found by** a model-run test of clients, in the fix of W23.

**Symptom.** While that writer's upload stalled, even `SELECT 1` waited, or failed with 55P03.

**Cause.** The transaction kept its predecessors without their tables, and awaited all.

**Fix.** It awaits those of the tables that it still uses. The lock stays, so a read
of any other table awaits all (R81). `COPY TO` and changes of users and schemas still await all predecessors,
because they wait before their tables are known.

**Cost.** None.
