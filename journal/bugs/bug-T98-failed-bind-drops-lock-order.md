# T98: A commit overtook the previous lock holder after an invalid Bind

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_commit_follows_the_previous_writer_of_a_rolled_back_table`

**Found by** a model-run test of the fix of T90.

**Symptom.** T90 recurred if the statement after the locking one failed with 22P02 in its Bind.

**Cause.** Locks were confirmed at the start of the next statement, which such a Bind never reaches.

**Fix.** They are confirmed at the successful end of the write.

**Cost.** None.
