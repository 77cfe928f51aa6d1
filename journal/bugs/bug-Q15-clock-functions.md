# Q15: uuidv7() does not ascend, and clock_timestamp() is constant in a batch

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[volatile_functions]`
- Change: `uuidv7()` ascends within a server, and `clock_timestamp()` is read for each row.

**Found by** model-run tests of SQL and of leads from a review.

**Symptom.** Keys of one INSERT sorted at random, and 2,048 rows shared one time.

**Cause.** DuckDB's UUID is random within a millisecond. A call without arguments counted as constant.

**Fix.** The first 60 bits come from a counter of 1/4,096 ms that ascends strictly in the process. A volatile
function runs for each row.

**Cost.** One atomic operation for each UUID.
