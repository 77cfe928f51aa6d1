# W22: `lock_timeout` made concurrent inserts fail

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_writers_with_a_lock_timeout_propose_behind_the_previous_commit`

**Found by** a model-run test of histories under faults, in the fix of W21.

**Symptom.** With 32 clients and a timeout of 1 s, 31 inserts committed and 157 got 55P03. Release 1
commits 536.

**Cause.** Each commit awaited its predecessor while it held the table's lock.

**Fix.** A commit is proposed at once again. It reports its uploads only after its predecessors
have, so a timeout can withdraw it until then. After that it waits only for the log, as every commit
does.

**Cost.** None.
