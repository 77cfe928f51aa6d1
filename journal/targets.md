# Each target's newest figure

Replace a row when its target is measured again. `058d77a2` is release 4, and the servers of `056b4353` behave like its servers.

## Disturbances

Single runs, except those of `a0147201` on 6 replicas: a range covers two runs, and parentheses hold a third from which the host took much CPU time.
See [the baseline](disturbances.md#baseline) and [the comparison](disturbances.md#with-the-quota-by-user). A time is the p99 of the worst 10 s, and a ratio compares that with the control.

| Disturbance | Target | Newest figure | Replicas | Commit |
|---|---|---|---|---|
| **`bad-month-end`** | ≤ 75 ms; ≤ 250 ms in every second; no failed read | 2,228; 2,453; 0 | 40 | `a0147201` |
| The same with the stock client | The same | 9,174; 10,001; 21,265 | 6 | `056b4353` |
| `zone-freeze`, stock client | The same | 87; 10,006; 1,572 | 6 | `056b4353` |
| `zone-kill`, stock client | The same | 59; 112; 2,431 | 6 | `056b4353` |
| `noisy-user` | ≤ 1.4 ×; none refused; ≥ 75 reads/s for the others at this scale | 1.21–1.91 (3.69) ×; 0–125 (0); 65–80 (69) | 6 | `a0147201` |
| `store-outage`, closed connections, stock client | Resident lookups ≤ 10 ms; misses fail within 50 ms | 5.4–5.5 (1,903); 204–205 (1,926) | 6 | `a0147201` |
| `store-outage`, stalled, stock client | Resident lookups ≤ 10 ms; misses fail within 50 ms | 9,716; 9,802 | 6 | `056b4353` |
| `half-cut-zone` | ≤ 75 ms; no refusal in healthy zones; no 503 | 133–163 (42,005); 559–766 (297,543); 1,804–1,817 (0) | 6 | `a0147201` |
| `overload` | ≥ 90% of the capacity within 250 ms; normal after 5 s | 2%; 13 s | 6 | `056b4353` |
| `bulk-load` | ≤ 1.4 ×; none refused; no 503 | 1.44–1.48 (3.81) ×; 0 (0); 0 (0) | 6 | `a0147201` |
| `dashboard` | Second copies stay; misses ≤ 1.05 × | 93–100 (92)% stay; 0.99–1.03 (0.96) × | 6 | `a0147201` |
| `unused-indexes` | The same; none refused | 80–96 (90)% stay; 1.19–1.24 (1.28) ×; 2,213–2,397 (648) | 6 | `a0147201` |
| `slow-replica` | ≤ 1.2 × | 2.4 × | 6 | `056b4353` |
| `lossy-zone` | ≤ 1.3 × | About 270 ms in that zone, against 200; not in the benchmark | 40 | `058d77a2` |
| `rolling-upgrade` | ≤ 75 ms; no failed read | A full stop; not in the benchmark | | `058d77a2` |

## Other targets

The figures of `058d77a2` come from model-run measurements, most of them with throwaway scripts.

| Target | Figure | Required | Newest | Commit |
|---|---|---|---|---|
| T1 | `month-end`: p99 of the worst minute; of the worst second | ≤ 45; ≤ 75 ms | 230; 325 ms, one run | `a0147201` |
| T3 | Reads on demand for each base query | ≤ 0.082 | 0.094, one run | `a0147201` |
| T11 | Cached lookups for each CPU second, against PostgreSQL | ≥ 3 × | 1.9 × | `058d77a2` |
| T14 | CPU time of a pooled lookup, paced; saturated | ≤ 1.4 × the floor of 141; 72 µs | 259; 172 µs | `058d77a2` |
| T20 | `.ci/run` on 32 cores | ≤ 30 min | About 34 min, calculated from [its stages](ci-on-8-cores.md#on-32-cores) | `a0147201` |
| T21 | T14, paced, when a proxy routes to the owner | ≤ 0.5 × PostgreSQL | Not measured | |
| T22 | `month-end` on 40 separate replicas of 2 cores | ≤ 1.2 × the p99 on 4 cores | Collapses | `058d77a2` |
| T23 | A takeover at 250 TB on `s3-cold` | No planned byte moves | The plan was emptied; not measured since the fix of A116 | `058d77a2` |
| T24 | Resident lookups during a fill, p99; the fill's CPU time for each GB | ≤ 10 ms; ≤ 5 s | 10–101 ms; 10–13 s | `058d77a2` |
| T25 | A simulated cold start of 250 TB: half of the base load; all | 15; 50 min | All after 47 min, without the CPU cost | `058d77a2` |
| T26 | Reports over 10 times `--query-memory` | They finish, twice as fast as PostgreSQL | They fail | `058d77a2` |
