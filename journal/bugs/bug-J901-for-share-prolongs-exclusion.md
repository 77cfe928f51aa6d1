# J901: Beside a worker with `FOR SHARE`, a statement restarted for ever and delayed all other writers

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts`

Found by a model-run test. The worker locked its row that way, and then deleted it.

**Cause.** Only locks for writing awaited the exclusion of [J102](bug-J102-queue-worker-starves.md). The worker's `DELETE` then closed a cycle and
passed, so the writers that cause restarts were not finite.

**Fix.** A transaction's first lock in a partition awaits the exclusion, whatever its mode.

**Cost.** The check of a foreign key can wait for such a run too.
