# Q01: A window aggregate over a million partitions is wrong

- State: fixed
- Test: `tests/cluster/test_large_aggregates.py::test_ordered_window_aggregate_reads_only_its_partition`
- Change: A window aggregate over about a million partitions or more no longer mixes their rows.

**Found by** a model-run test of SQL.

**Symptom.** `sum(x) OVER (PARTITION BY ... ORDER BY ...)` over whole partitions was wrong for 1,099,984 of
1,100,000 rows.

**Cause.** DuckDB's wrapper for order-dependent aggregates numbers its groups with 16 bits, and a window
finalizes all partitions of a hash group at once.

**Fix.** DuckDB patch 13 uses 32 bits, with a checked cast. Declaring our sums independent of order would have
left `string_agg` and `array_agg` wrong.

**Cost.** Two more bytes in each sort key of an ordered aggregate.
