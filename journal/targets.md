# Each target's newest figure

Replace a row when its target is measured again. `058d77a2` is release 4, and the servers of `056b4353` behave like its servers.

## Disturbances

Single runs; see [the baseline](disturbances.md#baseline). A time is the p99 of the worst 10 s, and a ratio compares that with the control.

| Disturbance | Target | Newest figure | Replicas | Commit |
|---|---|---|---|---|
| **`bad-month-end`** | ≤ 75 ms; ≤ 250 ms in every second; no failed read | 6,954; 8,038; 1,413 | 40 | `056b4353` |
| The same with the stock client | The same | 9,174; 10,001; 21,265 | 6 | `056b4353` |
| `zone-freeze`, stock client | The same | 87; 10,006; 1,572 | 6 | `056b4353` |
| `zone-kill`, stock client | The same | 59; 112; 2,431 | 6 | `056b4353` |
| `noisy-user` | ≤ 1.4 ×; none refused; ≥ 75 reads/s for the others at this scale | 127 ×; 3,924; 164 | 6 | `056b4353` |
| `store-outage`, stalled, stock client | Resident lookups ≤ 10 ms; misses fail within 50 ms | 9,716; 9,802 | 6 | `056b4353` |
| `half-cut-zone` | ≤ 75 ms; no refusal in healthy zones; no 503 | 334; 2,254; 7,698 | 6 | `056b4353` |
| `overload` | ≥ 90% of the capacity within 250 ms; normal after 5 s | 2%; 13 s | 6 | `056b4353` |
| `bulk-load` | ≤ 1.4 ×; none refused; no 503 | 690 ×; 20,630; 52,943 | 6 | `056b4353` |
| `dashboard` | Second copies stay; misses ≤ 1.05 × | None stays; 1.28 × | 6 | `056b4353` |
| `unused-indexes` | The same; none refused | None stays; 1.31 ×; 9,284 | 6 | `056b4353` |
| `slow-replica` | ≤ 1.2 × | 2.4 × | 6 | `056b4353` |
| `lossy-zone` | ≤ 1.3 × | About 270 ms in that zone, against 200; not in the benchmark | 40 | `058d77a2` |
| `rolling-upgrade` | ≤ 75 ms; no failed read | A full stop; not in the benchmark | | `058d77a2` |

## Other targets

The figures of `058d77a2` come from model-run measurements, most of them with throwaway scripts.

| Target | Figure | Required | Newest | Commit |
|---|---|---|---|---|
| T1 | `month-end`: p99 of the worst minute; of the worst second | ≤ 45; ≤ 75 ms | 88; 239 ms, one run | `056b4353` |
| T3 | Reads on demand for each base query | ≤ 0.082 | 0.096, one run | `056b4353` |
| T11 | Cached lookups for each CPU second, against PostgreSQL | ≥ 3 × | 1.9 × | `058d77a2` |
| T14 | CPU time of a pooled lookup, paced; saturated | ≤ 1.4 × the floor of 141; 72 µs | 259; 172 µs | `058d77a2` |
| T20 | `.ci/run` on 32 cores | ≤ 30 min | 42–48 min | `058d77a2` |
| T21 | T14, paced, when a proxy routes to the owner | ≤ 0.5 × PostgreSQL | Not measured | |
| T22 | `month-end` on 40 separate replicas of 2 cores | ≤ 1.2 × the p99 on 4 cores | Collapses | `058d77a2` |
| T23 | A takeover at 250 TB on `s3-cold` | No planned byte moves | The plan is emptied | `058d77a2` |
| T24 | Resident lookups during a fill, p99; the fill's CPU time for each GB | ≤ 10 ms; ≤ 5 s | 10–101 ms; 10–13 s | `058d77a2` |
| T25 | A simulated cold start of 250 TB: half of the base load; all | 15; 50 min | All after 47 min, without the CPU cost | `058d77a2` |
| T26 | Reports over 10 times `--query-memory` | They finish, twice as fast as PostgreSQL | They fail | `058d77a2` |
