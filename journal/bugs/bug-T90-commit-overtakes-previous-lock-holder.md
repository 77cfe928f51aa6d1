# T90: A commit or a system view missed the previous holder of a lock

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_commit_follows_the_previous_writer_of_a_rolled_back_table`
- Change: A statement that reads a system view sees the commit of the previous holder of its transaction's locks.

**Found by** a model-run test of histories, in the fixes of W23 and R81.

**Symptom.** After `INSERT INTO guard; ROLLBACK TO`, a commit was acknowledged before that of the previous writer of `guard`.
Under that lock, `fenceline.tables` lacked the rows of that writer, and an `UPDATE` stored the wrong count.

**Cause.** W23 dropped the predecessors of rolled-back tables. A system view is no table dependency, so it awaited none.

**Fix.** The commit awaits them if a successful statement took the lock. That reverses W23 and replaces its test. A statement that
failed in its wait has promised no order, so W60's commit after 55P03 still does not wait. A predecessor needs no further lock, so
this cannot deadlock. A plan with a system view or a catalog function awaits all predecessors
(`test_system_view_shows_the_commit_of_the_previous_lock_holder`).

**Cost.** Such a commit waits for the earlier one within `lock_timeout`, and fails with 40001 if that fails.
