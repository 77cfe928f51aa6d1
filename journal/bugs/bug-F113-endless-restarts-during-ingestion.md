# F113: An UPDATE ran again without end beside a load of other rows

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_load_of_the_same_table_restarts_an_update_once`, `test_load_of_another_table_hides_no_conflict_and_causes_none`

**Found by** a model-run test.

**Symptom.** If 250,000 keys were written in any table during each run, and any row of its own table changed, an `UPDATE` never ended. REPEATABLE READ got 40001.

**Cause.** `WriteHistory` kept one position for all forgotten writes. Before it, any change of the table counted as a conflict, also for a lock that the statement had held all along.

**Fix.** Forgotten writes leave their position in one of 65,536 buckets, of which a table has 256 for each kind and mode of lock. Under READ COMMITTED, a forgotten write cannot concern a lock that is older than the run.

**Rejected.** Comparing the rows misses `SET v = v`, which applications use to force a conflict.

**Cost.** 512 KiB once the history has overflowed, and a second hash for each written key. REPEATABLE READ can still get 40001 for an unchanged row of the loaded table, and for about one key in a hundred of another.
