# `month-end` at full size

One diagnostic run of `0a585d7` on an idle 32-core machine: 40 replicas, no fault, `--client-nice -8`, and a warm-up of
101 s, which is 4.7 of the 10 million queries. No answer of 11.8 million queries was wrong.

| Phase | Queries/s | p50, ms | p99, ms | Retries | Unanswered |
|---|---|---|---|---|---|
| Base | 18,000 | 0.92 | 46.0 | 0 | 0 |
| One second of the ramp | 35,712 | 1.6 | 38.1 | 0 | |
| Another | 47,231 | 3.6 | 44.0 | 0 | |
| One second, 10 s into the full peak | 54,154 | 11.2 | 73.3 | 0 | |
| One second, 30 s into it | 54,473 | 6,422 | 30,000 | 0 | |
| The whole peak | | 45 | 30,000 | 14,061 | 802,768 |

The base phase needed 0.102 reads on demand for each query. All 3,842 corrections committed, with a p99 of 1.06 s.

The peak collapses with 0.072 store requests for each query and few retries, and the client's own delay has a p99 of 14 ms.
So the machine's CPU time is the likely limit; no profile was taken. The ramp needs cheaper lookups before anything else.

## Later runs

Each row is **one run** on such a machine, with all files on tmpfs. The warm-up had 0.8 to 4.5 million queries. Runs with a fault in job 2 had a
base phase of 20 s, a ramp of 25 s, and after the first an outage of 18 s. No answer was wrong. Targets T1 and T5 are **not met**.
[zone-loss.md](zone-loss.md#at-full-size) numbers the changes.

| Version | Scenario | Refused on healthy replicas | p99, ms |
|---|---|---|---|
| `0cdbd89` | Kill in job 1 | 706,343, with the peak | 72 in the outage's worst second. The peak collapsed at the second job |
| Changes 1 to 3, without autogroups | Kill in job 2 | 916,899 | Collapsed at 52,000 queries/s, before the fault. About 5 cores were unaccounted for |
| 1 to 5, and the cheaper asking server | Kill in job 2 | 0 | Worst second 552; worst 10 s of all clients 273 |
| The same without autogroups | Kill in job 2 | 0 | 493; 440 |
| `66d9310` | Freeze in job 2 | 0 | 411; 284. Most other seconds of the outage had 50 to 55 |
| `66d9310` | Healthy | 0 | Worst minute 204, and a p99.9 of 342 |

The host took up to 8 cores in the last run's base phase. Its peak had no steal time, and still 57 to 101 ms in each 6 s's worst
second, and 371 in the job. The base phase needs 0.094 to 0.099 reads on demand for each query, which meets target T3.

| Cores | `0cdbd89`, 44,300/s | `0cdbd89`, collapsed | `66d9310`, 54,000/s |
|---|---|---|---|
| Replicas' I/O threads, user + system | 12.6 + 5.0, or 400 µs a query | 15.6 + 5.5 | 11.1 + 5.1, or 300 µs |
| Client | 2.2 + 1.9 | 3.0 + 1.5 | 2.2 + 1.7, or 71 µs |
| Replicas' store threads; fill | 0.8; 0.5 | 0.8; 0.6 | 0.8; 0.6 |
| Store emulator | 0.7 | 0.6 | 0.7 |
| I/O threads waiting for a core | 10.6 | 17.6 | 15.5, with 8 cores idle |

The client's profile is flat: `sendto` 24%, the checker 10%, the arrivals' timer 8%. It and the emulator were not changed for speed.

## Overload

In the collapse the replicas executed 64,400 lookups/s for 54,000 arrivals. The client sent both attempts of a queued lookup, although
the manual tells applications to cancel the unsent one. It now does so. After 12 s at 160,000 arrivals/s, `large-partitions` answered 55,000 to
58,000/s until the queue was empty, and had its normal p99 after 7 s (one run). Cached queries do not keep their p99 during such an overload.

## Open

- The exchange of the newest month at the peak costs 225 to 300 ms without any fault. Lookups of staged data take twice the CPU time.
- I/O threads wait for a core as long as they run, although cores are idle. Separate machines would show how much of the p99 that is.
- For a canceled first attempt, the healthy replicas' figure has an estimated wait, which cannot be slow or refused. The report does not count those attempts yet, so that figure may be too good. The figure of all clients is exact.
- One replica was missing after the warm-up of the run with 493 ms, and its log was not kept. That build lacked the fixes of two crashes, `71f8faa` and `dbe5358`. Three later runs lost none.
- The store throttled 128 to 658 requests in the first seconds of three base phases, twice a write of the lease too.
