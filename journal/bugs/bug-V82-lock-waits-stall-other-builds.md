# V82: Lock waits stalled the builds of other tables

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_locked_tables_delay_no_build_of_another_table`

**Found by** a model-run test of background index builds.

While open transactions held four tables with unfinished indexes, `CREATE INDEX CONCURRENTLY` on
300,000 rows of a fifth table took 30.4 s.

**Cause.** `TableJobRunner` has four workers, and each waited for its lock until the timeout of 30 s.

**Fix.** Up to 64 workers that wait for a lock do not count. They have released their memory reservation,
but hold manifest entries, hence the limit. A shorter timeout was rejected, because it repeats the step.
