# Q63: A RANGE frame omits peers of a huge, infinite or NaN key

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[range_frames]`
- Change: A `RANGE` frame that starts `FOLLOWING` or ends `PRECEDING` includes all peers of a floating-point key that the offset does not change.

**Found by** a model-run comparison with PostgreSQL during the work on infinite offsets.

**Symptom.** `sum(id) OVER (ORDER BY x RANGE BETWEEN 1 FOLLOWING AND 1 FOLLOWING)` was too small for x =
1e300, Infinity or NaN.

**Cause.** DuckDB searched for such a bound only from the current row on, not from its first or last peer.

**Fix.** A patch extends the search to the peers. That also makes the refusal of a computed zero offset
unnecessary.
The longer search exposed a hint that DuckDB left uninitialized for `UNBOUNDED PRECEDING AND n PRECEDING`:
32 of 1,050 executions were wrong before the patch also initialized it, and none of 2,100 after.

**Cost.** None.
