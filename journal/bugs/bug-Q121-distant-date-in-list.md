# Q121: An IN list failed for a date beyond the range of timestamps

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_in_list_compares_date_beyond_timestamp_range`
- Change: An `IN` list with a column compares a date beyond the range of timestamps with a timestamp, instead of failing with 22008.

**Found by** a model-run test of queries.

**Symptom.** A false 22008 for `tz IN (d, ts)` if `d` is after the year 294276.

**Cause.** The binder cast every item to the common type. PostgreSQL compares each item that reads a column by itself.

**Fix.** A list with a column and a date that needs a cast is bound as separate comparisons.

**Cost.** Such a list is evaluated as `OR`.
