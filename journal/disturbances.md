# Disturbances, and release 4 under each

## Problem

Undisturbed, `month-end` has a p99 of 42 ms against a limit of 36. Model-run trials with throwaway clients showed that nearly every disturbance turns that into
seconds. They had different workloads, and could not be repeated. [Benchmarking](../docs/benchmarking.md#disturbances) now defines each one.

## Decisions

| Question | Decision | Reason |
|---|---|---|
| Where the disturbance goes | Three added phases. No phase of `month-end` is shortened | The workload must not become easier |
| The control | Its own phase at the same load, without a job. Job 2 runs within the disturbance only with a zone fault | The job alone raises the worst 10 s from 37 to 158 ms. It would hide a ratio of 1.2 |
| Which lookups are resident | Those whose months `fenceline.cache` shows as 99% cached, before the control | It uses only SQL. A later eviction then counts as harm to resident lookups |
| The other users' store reads | The reads on demand beyond the portal's in the control | Release 4 counts no request by user |
| Retries in `overload` | None; resends stay | A client that retries for 30 s offers many times twice the capacity, whatever the server does |
| 8 connections for each replica | One thread owns all connections to a replica | With 8 threads, each would have one connection, and every miss would block a queue in the control too |
| `--scale` and the dashboard | Its rate stays 200/s | The harm was first measured at that rate on 6 replicas |
| Cutting a zone on one machine | Filters on the servers' own sockets | The servers share an address, so no firewall rule can tell zones apart. A relay would add CPU time to every peer request, and namespaces need another way to start the cluster |
| Merging several clients | Each saves every wait, 32 bytes each | Histograms are not exact |
| `min_lsn` in the other clients | They advance it when the primary shows the job's next change | The primary's own position includes the corrections, so a tenth of the lookups would wait for the log delay |

## Baseline

Commit `056b4353`, whose servers behave as release 4's, on an idle 32-core AMD EPYC virtual machine. **Each row is a single run.** No answer was wrong, and
no query ended in an error that is not retryable. Times are the portal's p99 in ms. The last two counts cover the disturbance and the recovery.

### Full size

40 replicas, with `--run-options=--warm-up=60`, which gave 3.3 and 3.9 million of the warm-up's 10 million queries. [The time tables](time-tables.md) have each phase.

| Scenario | Control | Worst 10 s | Worst second | Retried | Unanswered | Further |
|---|---|---|---|---|---|---|
| `healthy` | 43 in `base` | 158 | 239 | 0 | 0 | Worst minute 88; 0.096 reads on demand for each base query |
| `bad-month-end` | 36 | 6,954 | 8,038 | 413,159 of 5.3 million | 1,413 | Resident lookups 3,672. The store answered 503 13,884 times. 20 s after the end, the p99 was still above 1 s |

### Quick form

`--quick --serve-options='--io-threads=1 --compute-threads=2'`. Eight or nine scenarios ran side by side and used 22 cores on average, so the client's own delay had a p99 of 2 to 19 ms.
`healthy` had 42 ms in its 40 s, and 58 in its worst second.

| Scenario | Control | Worst 10 s | Worst second | Retried | Unanswered | Further |
|---|---|---|---|---|---|---|
| `noisy-user` | 46 | 5,850 | 7,405 | 1.9% | 56 | Resident lookups 19, against 2.8. The other users got 164 reads/s |
| `store-outage` | 45 | 39,974 | 40,092 | 95% | 93,405 | Resident lookups 39,689. The peak after it still had 5,064 |
| `store-outage+stall+stock` | 46 | 9,838 | 10,000 | | 139,395 | Resident lookups 9,716; misses 9,802 |
| `half-cut-zone` | 36 | 334 | 2,855 | 7.2% | 0 | 2,254 refused once in the healthy zones; 7,698 responses 503 |
| `overload` | 9 | 9,915 | 10,001 | 52% | 211,008 | 2% of the capacity of 4,307/s within 250 ms; normal after 13 s |
| `bulk-load` | 47 | 32,396 | 32,837 | 10% | 4,064 | 52,943 responses 503, for 10 reloads |
| `dashboard` | 46 | 3,314 | 4,618 | 1.2% | 0 | No second copy stayed; 1.28 × the reads |
| `unused-indexes` | 44 | 11,011 | 15,077 | 4.6% | 10 | No second copy stayed; 1.31 × the reads. The builds took 30 s |
| `slow-replica` | 35 | 84 | 100 | 202 | 0 | 2.4 × the control |
| `slow-replica+stock` | 35 | 143 | 157 | | 0 | 4.1 × |
| `zone-freeze` | 35 | 94 | 174 | 0.8% | 0 | |
| `zone-freeze+stock` | 35 | 87 | 10,006 | | 1,572 | |
| `zone-kill` | 36 | 50 | 57 | 0.3% | 0 | It meets its targets with the client that retries |
| `zone-kill+stock` | 36 | 59 | 112 | | 2,431 | |
| `bad-month-end` | 37 | 39,077 | 39,645 | 75% | 87,786 | |
| `bad-month-end+stock` | 36 | 9,174 | 10,001 | | 21,265 | |

`store-outage` and both sizes of `bad-month-end` ended with the exit status 1 of `fenceline-bench`. Whether refusals outlasted the recovery, or the read of a correction was refused, was not examined.

## Weaknesses

- **`misses` has too many lookups**: 23 to 33% in the base load and 13 to 37% in the peak, although a query causes only 0.10 and 0.03 store reads. Probably corrections and the job keep popular months below 99%.
  `resident` errs on the safe side, with a p99 of 3 to 5 ms in the base load, but the p99 of `misses` is too low.
- `slow-replica` does less harm than the 0.2 to 5 s seen on separate machines. Resends after 50 ms, or the stock client's choice of an idle connection, move load away from it. Its variant with a stalled disk is not built.
- In the quick form, one bulk connection meets 15% of the store's limit. That is harder than four at the full limit.
- The quick form's stock client has 1,200 to 1,700 failed reads outside the disturbance, probably all in the cold warm-up.
- `benchmark_machines.py` has run only on loopback addresses, where the metrics have no TLS.
