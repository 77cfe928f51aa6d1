# Release 2 on `month-end`

The targets for [`month-end`](month-end-profile.md) had no figures of release 2 (`725f8a0`) to compare with.
At full size, without a fault and after a shortened warm-up, **release 2 is overloaded by the base load alone**.
Its p99 is 32 to 35 s there, and half of the peak's queries get no answer. No answer was wrong.

## Figures

Each cell has runs 1, 2 and 3. An unanswered lookup counts with a wait of about 30 s, its timeout, so a
percentile of 30,000 ms or more is a lower bound.

| Figure | Warm-up, 101 s | Base, 60 s | Peak, 120 s | Overtime, 60 s |
|---|---|---|---|---|
| Queries, thousands | 3,103; 2,605; 3,031 | 1,082; 1,080; 1,081 | 5,403; 5,403; 5,405 | 3,242; 3,241; 3,239 |
| p50, ms | 5.8; 6.9; 5.9 | 1,152; 4,111; 1,857 | 26,112; 30,000; 30,000 | 30,000 in each |
| p99, ms | 70; 83; 72 | 32,161; 35,305; 34,317 | 30,000; 30,710; 31,328 | 30,000 in each |
| p99.9, ms | 176; 198; 186 | 37,030; 38,184; 37,867 | 35,651; 36,500; 36,551 | 33,835; 33,614; 34,640 |
| Retries, thousands | 6.7; 7.8; 7.4 | 704; 1,323; 1,007 | 2,641; 2,749; 2,967 | 1,163; 1,230; 1,348 |
| Unanswered (`refused`), thousands | 0 | 13.9; 74.6; 29.3 | 2,661; 3,028; 3,009 | 1,818; 1,864; 1,912 |
| Store requests for each query | 0.195; 0.217; 0.199 | 0.173; 0.172; 0.174 | 0.068; 0.070; 0.069 | 0.056 in each |
| Reads on demand for each answer | 0.187; 0.203; 0.190 | 0.151; 0.163; 0.156 | 0.119; 0.134; 0.129 | 0.112; 0.115; 0.117 |
| Fill requests for each query | 0.008; 0.012; 0.009 | 0.014; 0.010; 0.011 | 0.005 in each | 0.004; 0.004; 0.003 |
| Requests that the store throttled | 0 | 1,284; 1,058; 932 | 322; 607; 485 | 0 |
| p99 of the client's own delay, ms | 0.01 | 9.3; 9.6; 7.5 | 6.8; 7.1; 6.5 | 7.4; 6.5; 6.2 |

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| p99 of the worst minute, ms | 33,303 | 35,706 | 34,928 | T1: 50 |
| p99.9 of the worst minute, ms | 37,377 | 38,343 | 38,043 | T1: 150 |
| Lookups after the warm-up | 9,725,475 | 9,721,689 | 9,722,303 | |
| Of those, refused once | 83.9% | 89.2% | 88.2% | T1: 0.01% |
| Of those, unanswered | 46.2% | 51.1% | 50.9% | |
| Reads on demand for each base query | 0.151 | 0.163 | 0.156 | T3: 0.10 |
| Wrong answers; errors that are not retryable | 0; 0 | 0; 0 | 0; 0 | 0 |
| Corrections committed, of 4,800 | 1,748 | 1,629 | 1,775 | |
| The same for each of the 240 s of load | 7.3 | 6.8 | 7.4 | 20 |
| A correction's p50; p99, s | 71; 154 | 67; 161 | 59; 153 | |
| First job: staging; changes, s | 12.8; 8.5 | 17.7; 8.1 | 12.2; 7.4 | |
| Second job: staging; changes, s | 17.3; 10.7 | 23.4; 11.6 | 17.9; 12.4 | |
| Exports completed, of 2 | 0 | 0 | 0 | |
| Seed | 3492374012 | 1489537005 | 3749580391 | |

The base phase makes about 3,100 store requests/s, of the limit of 3,500, and replicas refuse at their quota. The figure for
target T3 is therefore capped by the limit, and the demand may be higher. The first export ended incomplete after 240 s and
18 or 19 retries. That caused the overtime, and the second export never ran.

## Method

One virtual machine with 32 AMD EPYC cores and 128 GiB ran the 40 replicas, the candidates, the store emulator and the client,
and nothing else. Release 2 loaded the data once: 16.85 GB in 53 s. Each run started on a copy of it, with empty caches.
The servers and the emulator were those of release 2; `fenceline-bench` and the script were those of `6005b7f`.

```sh
options="--directory /dev/shm/month-end --server-bin $RELEASE_2/build/bin"
scripts/benchmark_targets.py load $options
scripts/benchmark_targets.py run $options --scenarios healthy --client-nice=-8 --run-options=--warm-up=100
```

## Deviations from the profile

| Deviation | Effect |
|---|---|
| The warm-up ended after 100 s, with 26 to 31% of its 10 million queries, to keep a run near 7 minutes | Against release 2, by an unknown amount: the fill was still active in each phase. The run with the fewest warm-up queries was the worst. A full warm-up would take 330 to 390 s at this rate |
| The CPUs were 12 to 21% idle in the warm-up, about 5 to 20% in the base phase, and 0 to 4% from the peak on (averages of 30 s) | The peak's figures show this machine's limit as well as the store's |
| The client's own delay exceeded the script's limit of 5 ms, even with `--client-nice=-8`, which is not the default | Negligible here, but not against a target of 50 ms |
| The store and the disk caches were in memory | In favor of release 2: no disk reads |
| The virtual CPUs waited 22, 263 and 45 s for the host, beside about 10,800 s of CPU time | Run 2 had the most interference |

A ratio against these figures needs the same warm-up on both sides, or a new measurement of release 2 with the full one.

## Cached lookups since release 2

To see whether the fixes up to `6005b7f` cost CPU time, both versions ran alternately on the same machine.
The measurement is `Server.run_pgbench` of `scripts/benchmark_lookups.py`, with the system's pgbench and without a peer:
an account's month, prepared, from the memory of one replica on one core, with 8 clients for 8 s.

| Lookups for each second of server CPU time | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Release 2 | 20,422 | 22,052 | 21,420 | 21,420 |
| `6005b7f` | 21,796 | 21,175 | 20,230 | 21,175 |

The medians differ by 1.1%, and each version's runs by 8%, so no cost is visible. pgbench does not check rows; one sample
lookup had the same checksum in all six runs.
