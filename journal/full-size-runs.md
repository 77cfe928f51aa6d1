# Both profiles on 40 replicas

Release 1's published p99 of 60 ms came from partitions of 16 KB. These runs compare it with the planned pool
on `pinebrook` and on `large-partitions`. Every run is listed, and each was made once, so differences of a few
milliseconds mean little. No answer was wrong.

## Method

Every process had its own AMD EPYC virtual machine: 4 cores for each of 40 replicas, and 8 for the primary, the
emulator and each of 4 clients. There was no standby. Replicas had `--memory-cache 32MiB --disk-cache 128MiB
--log-delay 50ms`, three zones except in release 1, and otherwise default options. The zones were labels, with
no delay between them. SQL and peer traffic used TLS. Release 1 ran on one set of machines, and all later builds
on another.

The network was a software tunnel with a least round trip of 4 ms on the first set and 2 ms on the second. The
median lookup took 5 to 9 ms. Speeds vary between such machines by up to a factor of 2. The first set's emulator
could send about 590 MB/s in total, which S3 would not limit.

```sh
fenceline-bench load --profile P --seed 1 --primary-dsn ... --admin-url ...    # on the primary's machine
fenceline-bench run --profile P --primary-dsn ... --replica-dsn ... --metrics-url ... --admin-url ... \
  --seed S --clients 4 --client-index I --threads 4 --connections 32 --warm-up W --steady 20 --jobs J --after-job A
```

The load is 18,000 queries/s on `s3`. A range covers the four clients. Requests are those on demand + hedges +
fill, for each query during the jobs and after. Release 1 reports no fill, so its warming counts as demand.

## `large-partitions`

| # | Build | Caches; warm-up | Jobs × seconds after | p99 without the job (ms) | p99, job and after (ms) | Requests | Refused |
|---|---|---|---|---|---|---|---|
| 1 | Release 1 | Empty; 50 s | 2 × 25 | 39,100–39,300 | 35,000–35,500 | 0.171 | 27% |
| 2 | Release 1 | After run 1 | 1 × 25 | 348–357 | 9,000–9,300 | 0.172 | 196 |
| 3 | `405f3c5` | Empty; 50 s | 1 × 30 | 55.3–58.0 | 429–471 | 0.072 + 0.051 + 0.002 | 0 |
| 4 | `2bde59d`, loaded by `0cb0f6f` | Empty; 35 s | 1 × 20 | 54.4–55.0 | 682–776 | 0.107 + 0.048 + 0.006 | 0 |
| 5 | `2bde59d` | Empty; 35 s | 1 × 30 | 49.5–53.8 | 63.1–64.5 | 0.068 + 0.063 + 0.000 | 0 |
| 6 | `2bde59d`, **the whole profile** | After run 5 | 5 × 60 | **50.4–53.0** | **52.0–53.3** | 0.065 + 0.062 + 0.000 | 0 |
| 7 | `2bde59d`, `--unique-reports` | After run 6 | 1 × 20 | 48.0–50.6 (12 s) | 56.9–72.7 | 0.071 + 0.064 + 0.000 | 0 |

A shorter window gives the job's own seconds more weight, so only run 6 can be compared with the targets of 45 and
50 ms. It misses both. Its worst second, on the first client, had a p99 of 148 ms.

- **Release 1** needs the whole request quota even when warm, so a job's new months overload it. From empty caches
  it had not recovered after 3 minutes.
- **Run 3** has the plan, the filler, hedging and queued scans, but neither partition indexes nor staging. The
  replicas made 2 fill requests during staging and 879 after the job began. For 3 s the p99 was 0.4 to 2 s.
- **Run 4** has staging, and still a p99 of 0.8 to 3 s for 5 s. Its data was loaded before a load merged its index
  segments. The plan then expected up to 136 MB of replicas that can use 126 MB, and only 48 objects were staged.
- **Run 5** differs in the data, and in a primary that was not restarted. The plan fit, and 126 objects of 457 MB were
  staged. We infer, but did not confirm, that full disks stopped the staging in run 4. A plan that underestimates
  sizes could do so again.

These followed on the same caches, for 10 to 12 s each, without a job:

| Variant | p99 (ms) | Requests | Remark |
|---|---|---|---|
| No reports | 52.5–62.7 | 0.056 + 0.056 | Invalid: two clients started late |
| `s3-cold` | 48.0–51.5 | 0.063 + 0.062 | Shows little: there are only 3,400 blocks, and the earlier runs had kept nearly all of them warm |
| 45,000 queries/s | 66.8–78.8 | 0.061 + 0.016 | 38 of about 550 reports exceeded a `--query-timeout` of 10 s and count as refused; no lookup took over 0.6 s |

## `pinebrook`

Each run started with empty caches, and had one job.

| # | Build | Warm-up | Seconds after | p99 without the job (ms) | p99, job and after (ms) | Requests | Refused |
|---|---|---|---|---|---|---|---|
| 8 | Release 1 | 90 s | 30 | 64.7–67.2 | 65.0–66.9 | 0.064 | 10 |
| 9 | `405f3c5` | 70 s | 30 | 52.8–55.4 | 48.0–52.0 | 0.068 + 0.064 + 0.002 | 0 |
| 10 | `2bde59d` | 55 s | 60 | **74.0–76.5** | **60.8–61.9** | 0.073 + 0.051 + 0.021 | 4,910 |

No refusal fell in a measured window. The job took 7.1 to 7.5 s, and the p99 of its visibility was 67 to 70 ms.

**Run 10 is worse than run 9**, for the reasons [below](#after-the-corrections).
Its cold start had a p99 of 7 to 31 s for about 45 s, against under 12 s in run 9. The fill was still running
afterwards, at 0.063 requests per query before the job, which left 0.013 for hedges. The p99 fell to about 55 ms by
the end, so a settled pool should do better; that was not measured. Replicas also read 4 definitions from the store.

These followed run 10, once the fill had ended, for 12 s each, without a job:

| Variant | p99 (ms) | Requests | Refused |
|---|---|---|---|
| `s3-cold` | 109.7–111.7 | 0.071 + 0.025 | 0 |
| 45,000 queries/s | 73.8–79.9 | 0.070 + 0.001 | 0 |

## Loading

With the generator on the primary's 8 cores, and the emulator on `fast`:

| Build | `large-partitions` | `pinebrook` |
|---|---|---|
| Release 1 | 191 s, 15.9 GB | 341 s, 17.5 GB |
| `405f3c5` | 184 s, 15.9 GB | 371 s, 17.5 GB |
| `0cb0f6f` | 179 s, 16.2 GB | |
| `2bde59d` | 186 s, 16.6 GB | 309 s, 17.5 GB |

That is 3 million rows/s on `large-partitions`. Staging a job's four months from a client, over the network and on
`s3`, took 20 to 41 s.

## After the corrections

[residency-plan.md](residency-plan.md#later-corrections) and [hedging.md](hedging.md#the-cold-start-of-pinebrook) explain run 10, and
describe the changes. These runs used two further sets of machines; from run 16 on there was a standby. Runs 11 and 12 are invalid as
comparisons: the emulator read from a disk, and stalled. The pool of `pinebrook` was then filled under a raised
`--store-request-limit` on the `fast` store, and the primary was restarted with its defaults.

| # | Profile | Build and caches | p99 without the job (ms) | p99, job and after (ms) | Requests | Refused |
|---|---|---|---|---|---|---|
| 11 | `pinebrook` | As run 10; empty, 25 s | 15,600–16,300 | | 0.069 + 0.000 + 0.126 | 23% |
| 12 | `pinebrook` | Fill ranked by size; empty, 32 s | 19,600 | | 0.090 + 0.000 + 0.013 | 93% |
| 13 | `pinebrook` | The same with the emulator on tmpfs; empty, 30 s | 10,300 | | 0.181 + 0.000 + 0.015 | 12%, with a query timeout of 10 s |
| 14 | `pinebrook` | The same, with second duplicates from expiring tokens; filled | 48.1–49.1, and 66.4 | 49.7–50.5, and 59.0 (20 s after) | 0.068 + 0.082 + 0.001 | 0 |
| 15 | `large-partitions` | The same; empty, 35 s | 53.2–59.4; 49.5–54.2 without reports | | 0.072 + 0.079 + 0.000 | 0 |
| 16 | `pinebrook` | The limit falls only at a majority of slow reads; empty, 40 s | 39,500 | | 0.073 + 0.000 + 0.015 | 83% |
| 17 | `pinebrook` | That reverted, second duplicates up to 95% of the limit; filled | **45.7–46.6** | **45.2–47.1** | 0.067 + 0.100 + 0.000 | 0 |
| 18 | `large-partitions` | The same; filled, two jobs | **44.3–53.1** | **46.2–49.6** | 0.064 + 0.097 + 0.001 | 0 |
| 19 | `large-partitions` | After run 18, with `--unique-reports` | 41.5–44.1 (10 s) | 53.5–56.2 (30 s after) | 0.067 + 0.088 + 0.007 | 0 |

In run 18, two clients had 44 ms without the job and two 53 ms. Its pool had been filled seconds before, under stray traffic from an
earlier run. The seconds of a job have a p99 of up to 177 ms, so run 19's shorter window raises its figure. For 10 s at 45,000/s, the p99 was
65 to 82 ms on `pinebrook`, and 64 to 69 ms on `large-partitions`, where another run's 18,000/s overlapped a part of it.
The cold start of 250 TB, simulated again, refuses queries for 47 minutes; the fill then rises from 155 to 700 requests/s within the hour.

On `fast` and without reports, `large-partitions` had a p99 of 20 to 30 ms, so most of the former guess about reports was the network's own tail.

## Costs against release 1

A tenth of each profile, as in `docs/performance.md`. Each variant had its own machine, on which the two builds alternated three
times. A cell has the p99 in ms and the requests on demand of the job and 8 s after. Hedges come on top of the new build's requests.

| Variant | `pinebrook`, release 1 | Now | `large-partitions`, release 1 | Now |
|---|---|---|---|---|
| None | 49–54; 0.062–0.067 | 32; **0.068–0.075** | 71–72; 0.149–0.161 | 35–45; 0.072–0.075 |
| Half of both caches | 57–71; 0.080–0.087 | 42–48; 0.073–0.081 | 72–80; 0.185–0.204 | 38–40; 0.079–0.090 |
| 5% of the data | 101–107; 0.86–0.89 | 57–59; 0.83–0.87 | 106–119; 0.91–1.00 | 62–66; 0.90–0.94 |
| Shifting popularity | 52–55; 0.063–0.067 | 32–36; **0.069–0.077** | 66–92; 0.156–0.165 | 33–35; 0.073–0.075 |
| A few very hot accounts | 53; 0.062–0.065 | 32–47; **0.062–0.072** | 58–65; 0.177–0.181 | 32–33; 0.058–0.060 |
| UUID keys | 60–64; 0.071–0.083 | 31–46; 0.060–0.067 | 77–82; 0.170–0.179 | 35–37; 0.075–0.080 |
| One replica | 56–59; 0.065–0.074 | 34–35; 0.052 | 85–93; 0.144–0.156 | 29–31; 0.048–0.050 |

Every p99 is lower. The bold requests are up to 15% higher, and up to 22% without the job: those pools keep two copies. On `pinebrook`,
release 1's caches had been warmed for 2 minutes longer. With UUID keys, `large-partitions` also made 0.05 fill requests per query
after each job.

## What remains

- An empty pool of `pinebrook` refuses queries at full load for over 40 s. Release 1 refused 10 in run 8.
- Hedges need spare quota. At 45,000/s almost no read gets one.

## Choices in the benchmark

| Problem | Choice | Rejected |
|---|---|---|
| Checking a report visits 4.6 million lines, 18 times a second, for each candidate version | Totals are computed once for each content. The 2.6% of lines that a unique predicate can exclude are kept, and filtered for each report | A predicate such as `account_id <> $3`, which row groups' bounds would decide for nearly all rows |
| Further clients must move their traffic to an added month | They ask the primary which staging tables exist, whenever its position changes | Reading the partition, which adds store requests; a progress table, which adds commits and arrives late |
| Counting hedges and fill apart | The replicas' metrics, read at the end of each phase | A request header that the emulator counts: no server sends one |
