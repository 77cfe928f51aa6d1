# Y103: A statement that locks partitions restarted without end beside another worker

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_every_kind_of_row_lock_delays_new_writers_after_many_restarts`

Found by a model-run test, on a queue without a primary key whose consecutive jobs were in different partitions.

**Cause.** Only a conflict on a key led to the exclusion of [J102](bug-J102-queue-worker-starves.md). A conflict on a partition relied on the inherited lock, which a wait for another partition releases.

**Fix.** That of [Y102](bug-Y102-nowait-restarts-without-end.md). The reported query takes 2.6 s, where PostgreSQL takes 0.5 s: it needs one run for each partition that the other worker visits.

**Cost.** That of J102, now also for these statements.
