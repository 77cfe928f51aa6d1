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
