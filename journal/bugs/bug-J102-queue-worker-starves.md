# J102: Among equal workers of `LIMIT 1 FOR UPDATE`, some got no job

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts`

Found by a model-run test. With six workers and jobs of 50 ms, one or two reached a timeout of 10 s. The fix of
[H401](bug-H401-endless-restarts-on-new-rows.md) caused it.

**Cause.** After three restarts, a statement waited for all open writers of the partition, for the duration of one run. With longer transactions that
wait always failed, and the statement lost its position in the row's queue.

**Fix.** The statement no longer awaits the open writers. It locks a separate target, which a transaction awaits before its first write in that
partition. The open writers are finite, and each causes at most one more restart. A wait for a row keeps the exclusion for 100 ms, and for twice as
long after each timeout, so the statement ends whenever the other transactions have a bounded length.

**Rejected.** Doubling the former timeout would have stalled all writers for ever longer beside one unrelated open transaction.

**Cost.** One more look at the lock table for each partition that a transaction writes. New writers wait for a run, also with `SKIP LOCKED`. The first form of this fix caused J601, J602 and J603.

**Test.** `tests/cluster/test_statement_restarts.py::test_new_worker_does_not_overtake_a_statement_with_many_restarts`,
`test_long_wait_of_a_statement_with_many_restarts_admits_other_writers`
