# Release 1's figures for the main job

These were in the manual of release 1, whose pool filled on demand and kept one copy. [Performance](../docs/performance.md)
has the current ones.

## The main job

The `pinebrook` profile of [`fenceline-bench`](../docs/benchmarking.md): 18,000 queries/s on 40 replicas, over
550 million rows (17.5 GB) in 9,000 tables of 120 partitions, on the emulator's `s3` profile with a
50 ms log delay. Each replica has 32 MiB of memory cache and 128 MiB of disk cache.

```sh
fenceline-bench load --profile pinebrook --primary-dsn ... --admin-url ...
fenceline-bench run  --profile pinebrook --primary-dsn ... --replica-dsn ... --admin-url ... \
  --seed S --clients 4 --client-index I --threads 2 --connections 16 --warm-up 4 --steady 15
```

Every process had its own AMD EPYC virtual machine: 4 cores for each replica (`--io-threads 2`), 4 or 8
for a candidate, and 8 for the emulator and for each of 4 clients. All SQL and peer traffic used TLS. The
network was a software tunnel with a round trip of at least 3 ms, so the p50 is 5 ms or more; speeds vary
between such machines by up to a factor of 2. Three runs of commit `f78d50b`, with the later limit on the gaps
in a warming read, followed each other on caches that 20 minutes of the same traffic had warmed. A range covers the four clients. No answer was wrong or refused.

| Figure | Run 1 | Run 2 | Run 3 | Target | Met |
|---|---|---|---|---|---|
| Lookup p99, the job and 60 s after (ms) | 59.4–60.6 | 58.9–60.1 | 57.9–59.3 | 65 | Yes |
| Its ratio to the p99 without the job | 0.98–1.04 | 0.99–1.02 | 0.99–1.00 | 1.15 | Yes |
| Lookup p99 during the job alone (ms) | 64–67 | 63–65 | 61–63 | | |
| Store requests per query | 0.057 | 0.057 | 0.055 | 0.08 | Yes |
| One change on 2,000 partitions, p50 of 9 (ms); 4 store requests | 235 | 266 | 257 | 300; 10 | Yes |
| The 600 changes (s) | 7.1 | 7.5 | 7.6 | 10 | Yes |
| The same as one transaction (s) | 0.82 | 0.65 | 0.74 | 2 | Yes |
| Loading their staging tables (s) | 2.6 | 2.4 | 2.3 | | |
| Acknowledgement to visibility, p99 (ms) | 65.9 | 62.4 | 59.2 | 70 | Yes |
| Replicas' store requests for definitions | 0 | 0 | 0 | 0 | Yes |
| Lookup p99 at 45,000/s, for 12 s without the job (ms) | 62.4–66.0 | 60.0–66.4 | 61.4–65.1 | 100 | Yes |

The last row and the next table were measured without [that limit](audit.md#the-main-job). After the
single transaction, the p99 of one second is at most 80 ms. It becomes visible after 73–96 ms, and the replicas
read up to 26 definitions from the store.

These figures come from one run each:

| Figure | Result |
|---|---|
| Warming empty caches on `s3` at full load | No refusal after 80 s, and a p99 of 65 ms after 90 s |
| A replica's resident memory after 20 minutes of these runs | 1,053–1,130 MiB, including its memory cache |
| Loading, from the primary's machine | 322 s |

These are from the same set-up with a build before `86425d6`, as are the sections on ten times the load and on failures:

| Figure | Result |
|---|---|
| Lookup p99 at 56,000/s, the highest load tried | 69–78 ms, at 2,800 store requests/s |
| A replica's CPU time for each query, kernel included | 0.8 ms; a query makes 1.5 requests to other replicas |
| An empty replica joins, in three runs; the target is 2 s | 0.52–0.85 s |

## Ten times the load

The `scale-out` profile: 180,000 queries/s on 200 replicas with 64 MiB of disk cache each, against the
same 3,500 requests/s. The machines and the command are as above, with 24 clients of 4 or 8 cores and
`--connections 12`. No answer was wrong or refused.

| Figure | Run 1 | Run 2 | Run 3 | Target | Met |
|---|---|---|---|---|---|
| Lookup p99, the job and 60 s after: median and range of the clients (ms) | 45 (44–59) | 44 (43–64) | 40 (40–61) | 65 | Yes |
| Store requests per query | 0.012 | 0.011 | 0.010 | | |
| The 600 changes (s) | 8.2 | 8.2 | 8.1 | | |
| Acknowledgement to visibility, p99 (ms) | 122 | 127 | 109 | 70 on 40 replicas | |

## Other traffic

A tenth of `pinebrook` (`--tables 900 --rows 55000000 --rate 1800`) on 4 replicas with the same caches,
with all processes on one 8-core virtual machine. The job keeps its 600 changes, so its share of the
store requests is ten times as large. Each row has three runs, without a wrong or refused answer.

| Variant | Lookup p99, the job and after (ms) | Store requests per query | Before the job |
|---|---|---|---|
| None | 49.6–52.4 | 0.059–0.065 | 0.052–0.055 |
| `--popularity-period 10` | 49.2–50.4 | 0.064–0.065 | 0.052–0.054 |
| `--large-account-factor 100` | 49.0–49.6 | 0.066 | 0.053–0.054 |
| `--key-type text` | 50.7–51.4 | 0.066–0.067 | 0.053–0.056 |
| `--key-type uuid --random-invoice-numbers` | 54.6–55.3 | 0.075–0.076 | 0.059–0.065 |
| Half of both caches | 54.7–55.0 | 0.085 | 0.070–0.075 |
| Servers with `--hedge-share 1` | 36.0–36.3 | 0.111–0.114 | 0.100–0.108 |
| 1 GiB of disk each, `--fetch-whole-blocks`, no `min_lsn` and no job | 0.9–1.3; 2.0–2.4 | 0.001–0.002 | |

The floor of the first row is 49 ms. The rows between the first and the last precede the present warming,
which saves about 0.005 requests per query. The last row's pool holds all data. It meets its target of 2 ms
on one machine and misses it on two others of the same model, which are half as fast. It was not measured on
40 replicas, where the network alone takes longer.

## The `small` profile

With the commands of [Benchmarking](../docs/benchmarking.md), on 8-core AMD EPYC virtual machines:

| Cores | Runs | Lookup p99, the job and after (ms) | Store requests per query | Without the job |
|---|---|---|---|---|
| 8 | 3 | 95–98 | 0.55–0.59 | 90–93 ms; 0.46–0.48 |
| 2 | 4 | 100–113 | 0.56–0.57 | |

Its pool holds 30% of the data, and its 12-month totals read half of the data. Without the job, a cache
that knew all popularities would give [84 ms and 0.44 requests](cache-policy.md#the-floor-of-small).
With `--disk-cache 40MiB`, one run gave 58 ms and 0.13 with the job.

## Against the baseline

Commit `98a3bf0` and the baseline, `848bf08`, ran alternately, three times each, on an otherwise idle
32-core AMD EPYC virtual machine. The data is 790 MB in 90 tables of 24 partitions, of which the disk
caches hold 34%. No answer was wrong or refused.

```sh
fenceline cluster up --dir DIR --detach --replicas 5 --standbys 0 --log-delay 50ms \
  --memory-cache 13MiB --disk-cache 51MiB -- --io-threads=2 --compute-threads=4
fenceline-bench --cluster-dir DIR --profile small --rows 27500000 --load-connections 12 --rate 2250 \
  --threads 2 --warm-up 15 --steady 5 --after-job 10 --isolated-changes 0
```

| Range | Baseline | Current |
|---|---|---|
| Lookup p99, the job and after (ms) | 104–108 | 91–93 |
| Lookup p99 without the job (ms) | 97–100 | 84–88 |
| Lookup p50 without the job (ms) | 1.79–1.88 | 0.91–0.94 |
| Store requests per query, the job and after | 0.62–0.65 | 0.47–0.51 |
| Store requests per query during the job | 0.77–0.82 | 0.59–0.65 |
| Store requests per query without the job | 0.50–0.51 | 0.34–0.38 |
| CPU time of all processes in the whole run (s) | 291–316 | 208–217 |
| Loading (s) | 10.1–10.9 | 10.7–13.2 |

Loading is slower than the baseline's.

The comparison is this small because the baseline cannot load a tenth of `pinebrook`: its primary lost
its role during loading in three of three runs. Commit `8e42804` passed the three runs in between, with
a lookup p99 of 55.4 ms (54.9–57.4) and 0.076 store requests per query (0.075–0.077) in the job and after.
They had 10 replicas with the caches above, one standby, and
`--profile pinebrook --tables 900 --rows 55000000 --rate 4500 --warm-up 30 --steady 10 --after-job 15`.
