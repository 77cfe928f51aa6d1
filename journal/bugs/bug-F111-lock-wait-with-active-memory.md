# F111: A lock holder waited for the memory of its waiters

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_lock_holder_does_not_await_the_memory_of_its_waiters`, `test_advisory_lock_holder_does_not_await_the_memory_of_its_waiter`

**Found by** a model-run test.

**Symptom.** Loads waited for a table lock in their foreign key checks. The next `COPY` of the holder waited for their memory until `statement_timeout`.

**Cause.** Only waits for rows made a statement's memory inactive.

**Fix.** `LockSet::acquire_lock`, through which each wait of a transaction passes, does it. So does the wait for an advisory lock within a larger query.

**Cost.** The holder can get 53200.
