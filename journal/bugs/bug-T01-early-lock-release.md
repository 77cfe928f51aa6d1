# T01: A lock on an unchanged table was released before the commit was visible

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_next_lock_holder_sees_the_commit_of_the_previous_one`
- Change: The lock of `FOR UPDATE`, or of a write that changes no row, lasts until the commit is visible, so the next holder no longer loses updates.

**Found by** a model-run test of storage.

**Symptom.** Transactions that locked `account` with FOR UPDATE and incremented a counter in another table
lost 11 to 16 of 40 acknowledged increments.

**Cause.** `propose_changes` released every lock at the proposal. Only a changed table has a proposed version,
through which the next holder waits for the commit.

**Fix.** The proposal releases only the names of the tables that get a proposed version. Every other lock
lasts until the decision, also one whose write ROLLBACK TO has undone.

**Cost.** Transactions that are ordered only by such a lock commit one after the other, and no longer share
log slots.
