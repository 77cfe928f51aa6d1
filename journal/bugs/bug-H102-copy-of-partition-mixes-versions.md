# H102: COPY of a partition sent one version's columns with the next one's rows

- State: fixed
- Test: `tests/cluster/test_nested_query_versions.py::test_copy_of_a_partition_has_the_columns_of_its_rows`

Found by a model-run test. It needed a change of the columns during the start of the statement.

**Cause.** The list of columns and the query that reads them had separate snapshots.

**Fix.** COPY starts again if the table has another definition after it has bound the query.

**Cost.** With `read_consistency = latest`, one more read of the log for such a COPY.
