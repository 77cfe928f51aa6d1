# F114: A cursor `WITH HOLD` delayed the other commits of its table

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_held_cursor_delays_no_other_commit_of_its_table`

**Found by** a model-run test.

**Symptom.** Each other commit of the table waited for the evaluation of the cursor. With an advisory lock in the cursor, both hung without 40P01.

**Cause.** The commit entered the queue before it buffered its cursors.

**Fix.** It enters afterwards. The procedure for an unknown outcome still holds, because the check of the connection follows the entry.

**Cost.** None.
