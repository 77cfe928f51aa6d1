# T21: EXPLAIN ANALYZE of FOR UPDATE took no lock

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_next_lock_holder_sees_the_commit_of_the_previous_one`
- Change: `EXPLAIN ANALYZE SELECT ... FOR UPDATE` takes the lock, and so fails on a replica, as in PostgreSQL.

**Found by** a model-run test of leads.

**Symptom.** The statement ran, and another writer did not wait.

**Cause.** Every EXPLAIN dropped the write target of its plan.

**Fix.** Only an EXPLAIN that does not execute drops it.

**Cost.** None.
