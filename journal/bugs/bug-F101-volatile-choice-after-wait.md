# F101: A statement with a volatile subquery changed no row after a wait

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_volatile_choice_takes_a_row_after_a_wait`, `test_sharded_counter_has_each_increment`, `test_second_run_waits_without_the_locks_of_the_first`

**Found by** a model-run test.

**Symptom.** `UPDATE counters SET n = n + 1 WHERE shard = (SELECT floor(random() * 4)::int)` reported `UPDATE 0` after it met another writer. Eight writers lost half of their increments.

**Cause.** The second run chose another row, but accepted only the keys of the first run. That restriction applied by default, and each bug since V148 had added a condition that lifted it.

**Fix.** The rule is inverted. A statement runs again as a whole, unless the restriction is provably PostgreSQL's recheck, which needs two facts:

- The statement is *row-local* (`is_row_local`): it has no join, subquery, `LIMIT`, catalog call or volatile condition. The bound tree says so, not a count of dependencies.
- The previous run has locked each row that it found, and none can have changed its key (`RowLocker::get_found_rows`). Each conflict computes this anew, and new keys are not among the rows.

A second run that chooses another row would wait for it with the lock of the first row, and two such statements deadlock. So before a run waits, it releases the locks of
earlier runs that it has not requested again.

**Rejected.** Deleting the restriction is simpler, and equals a later start. But `DELETE WHERE v = 20` behind `SET v = v + 10` would then differ from PostgreSQL and from the manual.
Releasing all locks at each restart lets a statement on a busy row starve.

**Cost.** A statement whose subquery reads no table, such as `IN (SELECT unnest($1))`, now also finds rows that did not match before its wait.
