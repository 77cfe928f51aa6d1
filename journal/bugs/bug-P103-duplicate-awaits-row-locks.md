# P103: A duplicate key awaits transactions that only lock or reference that row

- State: open
- Test: `tests/cluster/test_lock_waits.py::test_duplicate_does_not_await_the_locks_of_its_key` (expected failure)
- Priority: 3
- Workaround: Use `ON CONFLICT DO NOTHING`, or retry after 40P01.

Found by a model-run test. Two transactions that reference a row and then insert its key get 40P01, where PostgreSQL gives both 23505 at once.

**Cause.** The statement locks each new key exclusively before it searches for duplicates.

**Failed attempt.** If the key was locked, and nobody had updated or deleted its row, `INSERT` searched first and reported the row without a wait. The transaction simulator failed 10 of 200 seeds:
a retry takes 23505 as the acknowledgment of its earlier attempt, and the row could come from a commit that `lease` did not record yet. Only the path through the key's lock awaits such a commit.
That is worse than the wait, so the change was undone. A fix must make that commit a predecessor of the error.
