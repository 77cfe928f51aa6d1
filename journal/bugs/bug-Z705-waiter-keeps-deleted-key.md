# Z705: A statement that waited for a row that was then deleted keeps the lock of its key

- State: open
- Test: `tests/cluster/test_lock_waits.py::test_waiter_keeps_no_lock_of_a_deleted_row` (expected failure)
- Priority: 3
- Workaround: End the waiting transaction soon, and retry after 40P01.

Found by a model-run review. After an `UPDATE`, `DELETE` or `FOR UPDATE` has found no row, another session's `INSERT` of that key awaits its transaction. PostgreSQL inserts at once.

**Cause.** The second run inherits the locks of the first, and releases those that it has not requested again only before a wait.

**Fix.** None was tried. Releasing all of them at the end would also free a row that still exists and no longer matches, which PostgreSQL keeps locked.
