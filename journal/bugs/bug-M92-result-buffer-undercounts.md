# M92: A scan of scattered or long rows failed with 53200

- State: fixed
- Test: `tests/cluster/test_streamed_rows.py::test_query_returns_one_row_of_each_chunk`
- Change: Queries, cursors and writes that scan scattered or long rows no longer buffer hundreds of megabytes of them.

**Found by** a model-run test of the core.

**Symptom.** With a budget of 256 MiB, a filter that selects 2,000 of 3,000,000 rows failed with 53200. So did a cursor or
an `UPDATE` of 5,000 rows of 64 KB.

**Cause.** DuckDB's result buffer allocated 2,048 rows for each chunk but counted only the used ones, and 16 bytes for
any string.

**Fix.** A patch allocates the used rows, and counts the strings and an overhead for each vector (`test_cursor_reads_long_rows`).
A join or a sort still emits chunks of up to 2,048 rows of any length, which must fit the budget.

**Cost.** Two passes over the lengths of a chunk's strings.
