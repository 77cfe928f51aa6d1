# The floor of `month-end`

## Problem

The targets for `month-end` came from an analytic estimate: 0.084 requests on demand for each base query and a p99
of 43 ms, or 0.14 and 63 ms without a zone. It approximated both the traffic and the cache.

## Method

`fenceline-capacity-simulator month-end-floor` draws the queries with the benchmark's own generator, at full size, with the
warm-up of 10 million. The production planner holds only whole months, so the pool is an ideal one, described
in `month_end_floor.h`. The rest of its space is the simulator's model of the demand-filled cache.

| Input | Value | Source |
|---|---|---|
| An account's month | 575 bytes | 80 million rows took 2,300 MB of Parquet |
| Indexes and manifests | 3.5% | 73 and 6 MB in the same load |
| Columns of the totals | A sixth | Assumed |
| Staged data | 180 MB | The largest newest month, and three of mean size |
| Pool | 40 × 144 MiB | All disk and half of the memory |

## Results (simulated)

Requests for each query, and the p99 of the wait for the store with hedges in the unused quota of 0.165:

| A miss caches | 2 resident months | 4 | 6 | 8 | 8, for 10 s after a zone's loss |
|---|---|---|---|---|---|
| A key | 0.105, 52 ms | 0.089, 46 ms | 0.080, 36 ms | **0.074, 36 ms** | 0.115, 55 ms |
| A page, 13 accounts | 0.095, 48 ms | 0.088, 46 ms | 0.083, 42 ms | 0.081, 36 ms | 0.124, 58 ms |
| A row group, 51 accounts | 0.095, 48 ms | 0.091, 47 ms | 0.087, 45 ms | 0.085, 43 ms | 0.127, 59 ms |

Eight months take 89% of the pool. The floor is below targets T1, T3 and T5.

**A wrong guess:** that caching by key always wins. With two resident months it is the worst, because 10 million queries
leave a cache of single keys mostly empty, and a larger unit loads neighbors for free. It wins only when single copies of
further months use the space that it saves. Residency by column with today's row groups already reaches 0.085.

## Not in the figures

Reads of corrections, reports, the export and the log; the job's new partitions; clients' duplicates; the key filters'
space; CPU time and the network. A frozen zone's clients also wait 50 ms before they send again.
