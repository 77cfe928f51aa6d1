# Baseline

Commit `848bf08` is the baseline: the first with `make demo`, and one on which `small` passes. Later
versions are measured against it. It already has the pooled cache and the lookup path.

```sh
build/bin/fenceline cluster up --dir DIR --detach --replicas 3 \
  --log-delay 50ms --memory-cache 5MiB --disk-cache 20MiB
build/bin/fenceline-bench --cluster-dir DIR --profile small
```

Each run had a new cluster. The machine was a 32-core AMD EPYC that was compiling at the same time
(load average 55 to 71), which inflates p50 and the loading time: at load average 20, p50 was 1.3 ms.
A comparison must therefore rerun this commit, alternating with the candidate.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seed | 1715927594 | 2612820683 | 2641938958 |
| Queries | 46,108 | 45,125 | 44,066 |
| Wrong, failed or refused | 0 | 0 | 0 |
| Lookup p99, job and after (ms) | 143.8 | 145.4 | 140.3 |
| Lookup p99 without the job (ms) | 145.2 | 134.6 | 132.7 |
| Lookup p50, job and after (ms) | 5.2 | 3.4 | 2.6 |
| Store requests per query, job and after | 0.95 | 0.96 | 0.97 |
| Store requests per query without the job | 0.90 | 0.85 | 0.83 |
| 600 changes (s) | 7.4 | 6.7 | 6.7 |
| One change on 2,000 partitions, p50 (ms) | 262 | 277 | 243 |
| Its store requests | 4 | 4 | 4 |
| Acknowledgement to visibility, p99 (ms) | 59.2 | 58.5 | 54.9 |
| Replica requests for definitions | 0 | 0 | 0 |
| Loading 7.2 million rows, 210 MB (s) | 8.2 | 8.1 | 5.2 |

The three caches together hold 30% of the data, so many queries wait for the store, and the p99 is
the store's. It is above the 100 ms of one GET, probably because a query on 12 months waits for the
slowest of several, and a cold lookup reads metadata before rows.
