# Q100: An ordered aggregate over a few thousand small groups fails with 53200

- State: fixed
- Test: `tests/cluster/test_ordered_aggregates.py::test_small_groups_fit_in_a_small_memory_budget`
- Change: `string_agg(... ORDER BY ...)` and other ordered aggregates need much less memory for small groups.

**Found by** a model-run test of queries.

**Symptom.** 53200 for 5,000 groups of 60 rows with a budget of 256 MiB.

**Cause.** DuckDB allocated a buffer of 2,048 rows for each group of more than 16.

**Fix.** A patch sizes the buffer to the next power of 2, and replaces it as the group grows.

**Cost.** The first 2,048 rows of a group are copied up to twice more on average.
