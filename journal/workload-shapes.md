# Workloads of other shapes

## Problem

The planner and the key counts were built on one key, one partitioning and one mix. `scripts/benchmark_shapes.py` varies those.
Three shapes needed 60 to 70 times their floor.

## Results

Requests on demand for each query; one run each, with the same seed.

| Shape | Before | Changes 1 to 5 | All | Floor |
|---|---|---|---|---|
| `tenants` | 2.88 | 0.064 | 0.064 | 0.041 |
| `serial-key` | 2.75 | 0.071 | 0.067 | 0.047 |
| `bytea-list` | 2.56 | 0.068 | 0.068 | 0.041 |
| `uuid-weekly` | 0.142 | 0.107 | 0.079 | 0.046 |
| `history` | 0.103 | 0.100 | 0.083 | 0.040 |
| `batch` | 0.100 | 0.065 | 0.059 | 0.026 |
| `large-account` | 0.097 | 0.092 | 0.069 | 0.032 |
| `text-latest` | 0.076 | | 0.073 | 0.048 |
| `wide` | 0.076 | | 0.075 | 0.052 |
| `ordered-batch` | 0.764 | | 0.168 | 0.032 |
| `held-out`, whose figures were first read at the end | 3.48 | | 0.087 | 0.027 |

The changes were not built one by one. Each affects other kinds of query, whose counts show its gain:

| | Cause | Change | Gain |
|---|---|---|---|
| 1 | Key counts covered only the tenant, so an absent or closed account read every partition | Counts of up to three key columns | Latest rows in `tenants`: 2.75 to 0.017 |
| 2 | A `LIMIT` stopped early only if the range partition column followed the account in the key | Partitions are ordered by their bounds in the sort column | Latest rows in `serial-key`: 2.55 to 0.016 |
| 3 | Each row group of a small scan or a deep page took a request | Adjacent misses share one | Exports: 0.040 to 0.004. `OFFSET` pages, with 4 and 6: 0.022 to 0.006 |
| 4 | Each page of a large account was another slice, and slices kept their row group out of the cache | The fifth slice admits it | None shown: keyset pages went from 0.003 to 0.004, and to 0.002 with 6. In a unit test, 100 pages miss 5 times instead of 100 |
| 5 | [The newest partition ranked too low](second-copies.md) | | One period in `uuid-weekly`: 0.053 to 0.041 |
| 6 | No range had under 512 KB of a partition, so three replicas shared two or five ranges, and the fullest limited all | Down to 128 KB; a table that fills the pool gets a multiple of the replicas | Resident weeks: 19 to 30 |

## What failed

- A miss first yielded once to collect its neighbors. A statement that had used its time slice started the others later, and 8 row groups took 3 requests.
  It now also waits for a time slice.
- Summaries alone did not order small partitions, which have none for key columns. The partition's definition is used for its column.
- Rounding the range count of every table kept one range moving after 150 s of a simulated join. It now applies only to a table with half the pool.

## What remains

- Most of the distance to the floor is its assumptions: the real pool plans 86% of its disks, and the index takes about a seventh of them.
- A batch in key order counts as a read of each partition, although 50 to 100 such reads share a request. Weighting reads by their misses would fix that.
- A `LIMIT` in the order of a column that is neither in the key nor indexed still reads every partition with the account's rows.
- `OFFSET` reads the row groups that it skips, although their row counts are known.
