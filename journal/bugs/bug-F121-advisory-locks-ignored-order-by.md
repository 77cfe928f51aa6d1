# F121: Advisory locks in the select list ignored `ORDER BY`

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_advisory_locks_are_taken_in_the_order_of_the_rows`

**Found by** a model-run test.

**Symptom.** Two statements that locked their keys with the same `ORDER BY` got 40P01.

**Cause.** Only sequence calls were moved above the sort.

**Fix.** Each call with an effect is.

**Cost.** None.
