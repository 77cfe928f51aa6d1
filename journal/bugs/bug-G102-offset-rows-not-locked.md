# G102: `FOR UPDATE` did not lock the rows that `OFFSET` skips

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_rows_before_the_offset_are_locked`

**Found by** a model-run test.

**Symptom.** PostgreSQL locks them, so a concurrent deletion cannot shift the page. Here it did not wait.

**Cause.** DuckDB applied `OFFSET` before the rows reached `LockingRun`.

**Fix.** The query returns those rows too, with their number. `LockingRun` locks all rows and skips them afterwards. K203 did the same for `WITH TIES`.

**Cost.** The skipped rows count toward the memory of the result, and toward the 2,000 beyond which partitions are locked.
