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

## With the quota by user

Commit `a0147201` has [the read context](read-path.md), [the quota by user, paced uploads and the circuit breaker](fair-quota.md), and [the ranking by saved requests](request-ranking.md).
They were measured only together, against `975a50f1`, whose servers are release 4's. No answer was wrong, no query ended in an error that is not retryable, and no server ended outside its fault.

### Quick form, alternating

The baseline's options, on a 32-core AMD EPYC virtual machine. These seven scenarios ran side by side, and left 9 to 14 cores idle in the peak of `healthy`. Each cell has runs 1; 2; 3. Times are p99s in ms.

**The host took CPU time from some runs.** The virtual CPUs waited 232; 70; 320 s in release 4's runs, and 6; 34; 1,360 s in the others. The client's own delay reached 43; 11; 10 ms and 3; 3; 73 ms.
So release 4's first run and the third of `a0147201` miss the row `Client` by far. In the latter even the controls had 61 to 5,675 ms. Neither was repeated.

| Scenario | Figure | Target | Release 4 | `a0147201` |
|---|---|---|---|---|
| `healthy` | All 40 s | ≤ 45 | 39; 45; 39 | 39; 40; 7,537 |
| | Worst second | ≤ 75 | 54; 59; 53 | 59; 70; 7,757 |
| | Reads on demand for each base query | ≤ 0.082 | 0.103; 0.102; 0.101 | 0.104; 0.111; 0.110 |
| | I/O threads' CPU time for each query of the peak, µs | | 309; 336; 286 | 295; 314; 277 |
| `noisy-user` | Worst 10 s | | 6,122; 4,394; 5,298 | 54; 85; 318 |
| | Its ratio to the control | ≤ 1.4 | 128; 97; 111 | 1.21; 1.91; 3.69 |
| | Refused once | 0 | 6,623; 6,026; 4,669 | 0; 125; 0 |
| | The other users' reads/s | ≥ 75 | 173; 178; 151 | 80; 65; 69 |
| `store-outage+stock` | After 2 s: resident lookups | ≤ 10 | 9,765; 9,752; 9,786 | 5.5; 5.4; 1,903 |
| | Those without an answer | 0 | 91,520; 91,897; 94,417 | 88; 24; 19 |
| | After 2 s: misses | ≤ 50 | 9,812; 9,813; 9,840 | 204; 205; 1,926 |
| | All failed reads | | 138,317; 139,144; 139,406 | 13,907; 14,147; 14,433 |
| `bulk-load` | Worst 10 s | | 32,189; 32,108; 32,569 | 66; 65; 278 |
| | Its ratio to the control | ≤ 1.4 | 723; 689; 683 | 1.44; 1.48; 3.81 |
| | Refused once | 0 | 18,981; 20,391; 21,677 | 0; 0; 0 |
| | Responses 503 | 0 | 52,191; 61,385; 54,733 | 0; 0; 0 |
| | Reloads | | 10; 11; 10 | 4; 4; 4 |
| `half-cut-zone` | Worst 10 s | ≤ 75 | 7,013; 305; 509 | 163; 133; 42,005 |
| | Worst second | | 7,093; 3,776; 3,790 | 2,657; 2,014; 43,986 |
| | Refused once in the healthy zones | 0 | 3,598; 2,543; 2,672 | 766; 559; 297,543 |
| | Responses 503 | 0 | 6,864; 7,686; 7,502 | 1,804; 1,817; 0 |
| | Unanswered | | 1; 0; 0 | 0; 0; 214,566 |
| `dashboard` | Worst 10 s | | 3,659; 71; 68 | 47; 48; 320 |
| | Second copies that stay, % | ≥ 95 | 0; 0; 0 | 100; 93; 92 |
| | Reads on demand, to the control | ≤ 1.05 | 1.24; 1.13; 1.09 | 0.99; 1.03; 0.96 |
| | Refused once | 0 | 2,709; 0; 5 | 0; 0; 0 |
| `unused-indexes` | Worst 10 s | | 20,294; 9,114; 9,397 | 3,373; 3,674; 413 |
| | Second copies that stay, % | ≥ 95 | 0; 0; 0 | 96; 80; 90 |
| | Reads on demand, to the control | ≤ 1.05 | 1.27; 1.27; 1.25 | 1.24; 1.19; 1.28 |
| | Refused once | 0 | 8,201; 8,626; 8,745 | 2,213; 2,397; 648 |

An earlier run of release 4 had no counterpart, because the driver mistook the benchmark's exit message for a server's. Its worst 10 s, in the table's order, were 53; 6,184; 9,827; 32,618; 262; 1,191 and 9,124 ms.

No disturbance meets all of its targets in every run. In runs 1 and 2:

- **`noisy-user`** keeps 51 ms over the disturbance. The worst 10 s of run 2 came after its end. The other users get less than half of their former reads.
- **`store-outage`** has 1.5 s in its first 10 s, while the breaker is still closed, and at most 11 ms from then until its end. The lookups that failed as resident may have been [misclassified](#weaknesses).
  `fenceline-bench` ended with the exit status 1 in runs 2 and 3, and in all of release 4's. The cause was not examined.
- **`bulk-load`** harms the portal little, at the price of 4 reloads instead of 10. The portal's p99 is still 60 to 63 ms in the recovery.
- **`half-cut-zone`** misses 75 ms only in its first 10 s, and then has 51 to 56.
- **`unused-indexes`** is worst when the builds end, and takes 30 to 40 s to return below 60 ms. Its reads on demand have hardly improved.
- **`healthy`** shows no clear change. Its worst second and its reads are slightly higher, but the earlier run of release 4 had 62 ms and 0.112.

Run 3 shows that a lack of CPU time still ends in a collapse: `half-cut-zone` had a p99 of 5.7 s before its fault, and never recovered.

### Full size

40 replicas, with `--run-options=--warm-up=60`, which gave 2.9 and 2.7 million queries. **Each row is a single run,** and the baseline ran on another virtual machine of the same type, not alternately.
[The time tables](time-tables.md) have each phase.

| Scenario | Control | Worst 10 s | Worst second | Retried | Unanswered | Further |
|---|---|---|---|---|---|---|
| `healthy` | 43 in `base` | 288 | 325 | 0 | 0 | Worst minute 230; 0.094 reads on demand for each base query; 884 responses 503 in `base`. **The three p99s are worse than the baseline's** |
| `bad-month-end` | 53 | 2,228 | 2,453 | 179,704 of 4.9 million | 0 | Only 283 of the retried lookups began on a healthy replica. No 503 in the disturbance, and 312 in the recovery |

## Weaknesses

- **`misses` has too many lookups**: 23 to 33% in the base load and 13 to 37% in the peak, although a query causes only 0.10 and 0.03 store reads. Probably corrections and the job keep popular months below 99%.
  `resident` errs on the safe side, with a p99 of 3 to 5 ms in the base load, but the p99 of `misses` is too low.
- `slow-replica` does less harm than the 0.2 to 5 s seen on separate machines. Resends after 50 ms, or the stock client's choice of an idle connection, move load away from it. Its variant with a stalled disk is not built.
- In the quick form, one bulk connection meets 15% of the store's limit. That is harder than four at the full limit.
- The quick form's stock client has 1,200 to 1,700 failed reads outside the disturbance, probably all in the cold warm-up.
- `benchmark_machines.py` has run only on loopback addresses, where the metrics have no TLS.
