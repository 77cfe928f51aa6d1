# Where the time goes

`scripts/benchmark_time_table.py` prints these tables, and `make benchmark` saves one for each scenario. Add one after each large change, newest first.
The limit of the p99 is 36 ms, that of [an ideal pool](month-end-floor.md). A lookup's wait is the unit here, so the typical one and the slowest 1% stand for the phases' tails.

## With the quota by user, on one machine

Commit `a0147201`, 40 replicas on an idle 32-core AMD EPYC virtual machine, with a warm-up of 60 s. **One run each,** and not alternated with release 4's below. No answer was wrong.
The client's own delay had a p99 of 2 ms in `base`, 12 to 15 at the peak and 34 in the disturbance, so both runs miss the row `Client`.

### `month-end`

| | `base` | `peak`, with its ramp |
|---|---|---|
| Seconds; queries/s | 60; 18,010 | 120; 44,997 |
| All lookups: p50; p99, ms | 0.9; 43.0 | 3.9; 184 |
| Resident lookups: p50; p99, ms | 0.8; 7.6 | 3.7; 182 |
| Misses: p50; p99, ms | 22.1; 72.9 | 28.0; 215 |
| Mean time in a replica: median; 90th percentile; slowest, ms | 3.0; 3.1; 3.1 | 2.9; 3.0; 3.1 |
| Mean wait of a statement: `queue`; `replay`; `peer`; `disk`; `quota`; `store`, µs | 119; 0; 368; 1; 3; 2,368 | 703; 0; 1,063; 0; 0; 1,074 |
| Replicas' I/O threads: running; waiting for a core, cores | 8.8; 1.8 | 15.5; 8.6 |
| Their CPU time for each query, µs | 488 | 344 |
| Replicas' other threads; candidates; the store; the client, cores | 3.2; 0.8; 0.8; 2.3 | 3.1; 0.7; 0.8; 3.8 |
| Machine: user; kernel; taken by the host; waiting for a disk; idle, cores | 9.5; 5.7; 0.1; 0; 15.1 | 15.2; 8.3; 0.1; 0; 7.2 |
| Store requests/s: on demand; hedges; fill | 1,782; 1,492; 49 | 1,829; 1,373; 51 |

The base load is 1.2 times the limit, and waits for the store. No replica is slower than the others. Each aligned 10 s had a p99 of 36 to 48 ms, except in job 2: 71 during its staging, and 288 during its commits.
In the 8 s around those commits, a statement waited 5.8 to 7.3 ms for `queue` and `peer`, and 1.2 to 1.4 for the store. The I/O threads waited for 16 cores, and the replicas ran up to 64,000 statements/s for 54,000 queries.

The peak's p99 is worse than release 4's 55 ms, and a query takes 5 to 13% more CPU time. The [alternating quick runs](disturbances.md#quick-form-alternating) show 2 to 7% less CPU time instead, so the cause may be the machine.
Only alternating runs at full size can tell.

### `bad-month-end`

| | `base` | Ramp | `control` | `disturbance` | `recovery` |
|---|---|---|---|---|---|
| Seconds; queries/s | 60; 18,011 | 60; 36,006 | 30; 54,006 | 71; 53,943 | 20; 54,022 |
| All lookups: p50; p99, ms | 0.9; 43.6 | 1.9; 40.6 | 5.4; 52.9 | 54; 2,032 | 543; 2,027 |
| Resident lookups: p50; p99, ms | 0.8; 9.5 | 1.8; 21.3 | 5.1; 40.8 | 52; 2,034 | 541; 2,022 |
| Misses: p50; p99, ms | 22.9; 74.8 | 25.3; 78.7 | 5.7; 60.3 | 57; 2,028 | 546; 2,038 |
| Mean time in a replica: median; 90th percentile; slowest, ms | 3.1; 3.1; 3.2 | 2.3; 2.3; 2.4 | 2.6; 2.7; 2.7 | 12; 15; 79 | 7.8; 8.1; 9.6 |
| Mean wait of a statement: `queue`; `replay`; `peer`; `disk`; `quota`; `store`, µs | 116; 0; 363; 1; 4; 2,453 | 296; 0; 547; 0; 1; 1,294 | 634; 0; 983; 0; 1; 883 | 2,744; 0; 3,427; 1; 241; 2,041 | 2,524; 0; 3,444; 1; 112; 1,308 |
| Replicas' I/O threads: running; waiting for a core, cores | 8.8; 1.9 | 13.6; 5.6 | 17.5; 11.3 | 18.4; 7.4 | 18.8; 14.4 |
| Their CPU time for each query, µs | 489 | 378 | 325 | 342 | 348 |
| Replicas' other threads; candidates; the store; the client, cores | 3.4; 0.8; 0.8; 2.3 | 3.0; 0.6; 0.8; 3.6 | 2.9; 0.6; 0.8; 3.9 | 3.4; 0.7; 0.8; 4.7 | 2.9; 0.6; 0.8; 4.5 |
| Machine: user; kernel; taken by the host; waiting for a disk; idle, cores | 9.8; 5.8; 0; 0; 14.9 | 13.4; 7.7; 0; 0; 9.3 | 16.7; 8.9; 0; 0; 5.4 | 19.1; 9.1; 0; 0; 3.1 | 18.8; 8.9; 0; 0; 3.8 |
| Store requests/s: on demand; hedges; fill | 1,841; 1,424; 47 | 1,854; 1,331; 54 | 1,837; 1,381; 48 | 2,895; 292; 63 | 2,072; 1,233; 53 |

The means include the other users' statements. The worst 10 s, 2,228 ms, are 37 times this scenario's limit of about 60.

| Seconds of the disturbance | What happens | p99 of each second, ms |
|---|---|---|
| 0 to 12 | The other users, the slow replica and the staging of job 2 | 157 to 584 |
| 13 to 15 | The zone freezes | 2,453; 476; 377 |
| 16 to 42 | The zone stays frozen | 61 to 249 |
| 43 to 63 | Its servers restart with empty disks | 418 to 859 |
| 64 to 70 | The last of them return | From 900 up to 2,300 |
| 71 to 90 | The recovery | Falls to 161, and to 44 in the last second |

### What to speed up next

1. **The CPU time of a pooled lookup (target T14).** The control already takes 26 of 32 cores. In the disturbance, `queue` and `peer` are 73% of the measured waits and the quota 3%, and resident lookups are as slow as misses.
   `peer` includes an owner's computation and its wait for a core. The same two waits dominate in job 2 of the healthy run.
2. **Shedding, and a budget for resends.** In the slowest intervals the replicas ran up to 69,000 statements/s for 54,000 queries; most of the excess is probably resends. The recovery's median lookup waits 543 ms,
   while a statement spends 8 ms in a replica, so the backlog is outside the servers' measured time.
3. **The return of a zone,** which is worse than its absence. What the returning servers spend was not measured apart.

`replay` and `disk` are negligible. Separate machines have more cores, so these three may weigh less there.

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
