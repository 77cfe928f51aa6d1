# N05: A truncated file replaced a partition

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_shrinks_a_partition_by_more_than_half_only_on_request`, `test_counts_a_concurrent_writers_rows_before_shrinking`

**Found by** a model-run test of import.

**Symptom.** 1,000 rows replaced 100,100, with exit status 0.

**Cause.** CSV has no end marker, and only a file without rows was refused.

**Fix.** Fewer than half of the partition's rows need `--allow-shrink`. The old rows are counted after the exchange, in the staging
table, while the transaction holds the table's lock. A count before the load would fail sooner, but miss rows committed meanwhile.

**Cost.** None: import already counted those rows for its summary.
