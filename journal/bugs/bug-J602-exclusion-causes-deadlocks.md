# J602: Queue workers got 40P01 beside a producer that updates their counter

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_delay_of_a_new_writer_causes_no_deadlock`

Found by a model-run test. About 40% of their transactions failed. The fix of [J102](bug-J102-queue-worker-starves.md) caused it.

**Cause.** A cycle through the exclusion failed the request that closed it, although the exclusion protects no data.

**Fix.** An exclusion is a kind of lock of its own. The deadlock search treats its holders as earlier requests, so it resolves a cycle by letting the
waiter pass.
