# J103: Beside a statement with many restarts, `SKIP LOCKED` skipped free rows

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts`

Found by a model-run test. `NOWAIT` failed on a free row too, and transfers between two partitions got 40P01. The fix of H401 caused it.

**Cause.** The statement excluded writers through the partition's own lock, which the others took for a busy row. It also held one partition while it
awaited the writers of the next.

**Fix.** That of [J102](bug-J102-queue-worker-starves.md). `SKIP LOCKED` and `NOWAIT` await the exclusion, and a writer that would deadlock
there passes.
