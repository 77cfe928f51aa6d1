# Where the time goes

`scripts/benchmark_time_table.py` prints these tables, and `make benchmark` saves one for each scenario. Add one after each large change, newest first.
The limit of the p99 is 36 ms, that of [an ideal pool](month-end-floor.md). A lookup's wait is the unit here, so the typical one and the slowest 1% stand for the phases' tails.

## Release 4 on one machine

Commit `056b4353`, 40 replicas on an idle 32-core AMD EPYC virtual machine, with a warm-up of 60 s. **One run each.** No answer was wrong.
"Misses" [include many hits](disturbances.md#weaknesses).

### `month-end`

| | `base` | `peak`, with its ramp |
|---|---|---|
| Seconds; queries/s | 60; 18,014 | 120; 45,005 |
| All lookups: p50; p99, ms | 0.8; 42.6 | 2.3; 55.4 |
| Resident lookups: p50; p99, ms | 0.8; 3.4 | 2.2; 42.0 |
| Misses: p50; p99, ms | 21.6; 71.4 | 25.3; 95.3 |
| Mean time in a replica: median; 90th percentile; slowest, ms | 2.9; 3.0; 3.0 | 2.2; 2.3; 2.3 |
| Replicas' I/O threads: running; waiting for a core, cores | 7.8; 2.0 | 14.7; 6.8 |
| Their CPU time for each query, µs | 430 | 327 |
| Replicas' other threads; candidates; the store; the client, cores | 2.8; 0.7; 0.7; 2.1 | 2.8; 0.6; 0.7; 3.9 |
| Machine: user; kernel; taken by the host; waiting for a disk; idle, cores | 8.2; 5.4; 0; 0; 16.8 | 14.2; 8.1; 0; 0; 8.0 |
| Store requests/s: on demand; hedges; fill | 1,816; 1,460; 45 | 1,854; 1,328; 54 |

The base load is 1.2 times the limit, and its slowest 1% wait for the store. No replica is slower than the others.
Each aligned 10 s had a p99 of 33 to 43 ms, except one with 158: that of job 2, whose changes committed in the worst second (239 ms).

### `bad-month-end`

| | `base` | Ramp | `control` | `disturbance` | `recovery` |
|---|---|---|---|---|---|
| Seconds; queries/s | 60; 18,040 | 60; 36,039 | 30; 53,990 | 79; 54,045 | 20; 54,003 |
| All lookups: p50; p99, ms | 0.8; 42.0 | 1.4; 36.3 | 3.3; 36.4 | 608; 3,709 | 996; 3,040 |
| Resident lookups: p50; p99, ms | 0.8; 5.1 | 1.3; 12.6 | 3.1; 19.3 | 604; 3,503 | 992; 2,997 |
| Misses: p50; p99, ms | 22.0; 69.9 | 23.1; 71.2 | 3.5; 46.6 | 616; 9,619 | 1,002; 3,142 |
| Mean time in a replica: median; 90th percentile; slowest, ms | 2.9; 3.0; 3.0 | 1.9; 1.9; 2.0 | 2.1; 2.1; 2.2 | 21; 24; 128 | 9.5; 9.9; 12 |
| Replicas' I/O threads: running; waiting for a core, cores | 8.1; 2.0 | 13.3; 4.4 | 17.1; 9.4 | 19.5; 6.8 | 19.4; 14.4 |
| Their CPU time for each query, µs | 451 | 368 | 316 | 361 | 360 |
| Replicas' other threads; candidates; the store; the client, cores | 3.0; 0.7; 0.7; 2.1 | 2.6; 0.6; 0.7; 3.7 | 2.6; 0.6; 0.7; 3.9 | 3.1; 0.7; 0.8; 4.9 | 2.9; 0.5; 0.7; 4.5 |
| Machine: user; kernel; taken by the host; waiting for a disk; idle, cores | 8.7; 5.5; 0; 0; 16.2 | 12.6; 7.6; 0; 0; 9.9 | 15.9; 8.7; 0; 0; 6.1 | 20.3; 9.0; 0; 0; 2.3 | 19.1; 8.9; 0; 0; 3.5 |
| Store requests/s: on demand; hedges; fill | 1,792; 1,469; 48 | 1,759; 1,459; 49 | 1,789; 1,422; 50 | 3,401; 6; 58 | 2,654; 359; 51 |

Both the store's limit and the cores are used up, and hedging stops. The median lookup waits 608 ms, but spends about 21 ms in a server, so most of its wait is in the client,
for a connection or a retry. Resident lookups therefore wait as long as misses. Release 4 cannot divide the time in a server further.

## Release 4 on 48 separate machines

Model-run at `058d77a2` with a throwaway version of the clients, of which one of five checked its answers. 40 replicas of 4 cores, with TLS, over a software tunnel with a
round trip of at least 2 ms. **One run.** The tunnel raises the limit to about 48 ms (calculated).

| | Base | Ramp | Peak |
|---|---|---|---|
| p50; p99 of the two clients whose hosts were quiet, ms | 4.3; 67 | 4.8; 60 | 4.7; 54 |
| p99 of four clients, two of which lost 1 to 2.7 cores to their hosts, ms | 80 | 67 | 558 |
| Mean time in a replica: median; 90th percentile; slowest, ms | 6.2; 7.8; 26 | 4.5; 6.6; 16 | 3.9; 6.3; 17 |
| Of the replicas' 160 cores: I/O threads; other threads | 11.9; 2.9 | 17.8; 2.7 | 23.4; 3.2 |
| The tunnel and all else; taken by the hosts; waiting for a disk; idle | 18; 11; 0; 116 | 24; 13; 0; 102 | 30; 11; 0; 91 |
| I/O threads' CPU time for each query, µs | 660 | 490 | 430 |
| Store requests/s: on demand; hedges; fill | 1,557; 1,499; 46 | 1,559; 1,425; 45 | 1,692; 1,304; 54 |

The slowest lookups were the uniform ones (p50 38 ms, p99 123), and those on the replica that had lost 1.8 cores to its host.
