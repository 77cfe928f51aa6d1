# Losing a zone in the middle of the job

This continues [staged-data.md](staged-data.md) and [request-quota.md](request-quota.md).

## Measurements

`large-partitions` ran at a scale of 0.225: 9 replicas in three zones, 124 million rows, 4,050 queries/s with reports, and 787 store
requests/s. The primary's zone failed a third into the job, and returned after 22 s with empty disks. Other work kept the load
average of the 32 cores at 35 to 110 in all but the first row, so the counts mean more than the latencies. A healthy cluster has 300 misses/s.
Each figure is one run, and the last two columns count the healthy replicas.

| Version | Fault | Most misses/s at the fault, retries included | Lookups refused once | p99 of the worst second, ms |
|---|---|---|---|---|
| Before | Kill | 2,422; 2,767 | 472; 456 | 1,020; 677 |
| | Freeze | 4,457 | 915 | 2,275 |
| The new quota, with key counts and misses cached by key | Kill | 816 | 3 | 420 |
| And two staged copies | Kill | 397 | 0 | 83 |
| | Freeze | 432 | 4, at the return | 224 |
| And no duplicates to a loading replica | Kill | | 0; 0 | 210; 107 |
| | Freeze | | 16, at the return; 0 | 204; 196 |
| And the other changes for the return | Kill | | 0; 0; 0 | 80; 115; 216 |
| | Freeze | | 0; 63, at the return; 0 | 144; 268; 268 |
| | None | | 0 | 95 |

So the loss itself refuses nothing now. Target T5 is not shown: its latencies need an idle machine and 40 replicas, and these
runs precede the packed pages.

## Two provisional owners

| Option | Result |
|---|---|
| The final owners load a staging table directly | Not built. It needs two copies in place of four, but it misses a transaction that loads and exchanges, so provisional owners would have to stay as well |
| The second owner copies from the first | Not built. It saves one request for each block, but adds a wait and traffic between zones |
| **Both read the store** | Chosen |

The second copy costs one request for each object, about 30 for the blocks of this job. Staged data took 213 to 230 MiB of the
1,152 in place of 115, so its limit rose from a fifth to a quarter. In a full pool it displaces as much of the least valuable resident
data. The misses rose by about 15% meanwhile, and loading that data again took 100 to 190 requests/s for over 20 s, in place of 30 to 80.

If both owners are lost, rendezvous hashing names one replica that loads the block for all lookups and fills. That is one
request for each block. It covers announced objects only: other planned data that is missing is still read by row group until the fill has it.

## Release

Each replica reports the last commit whose staged objects it no longer needs, and the primary's heartbeat has the lowest. A
lost report only delays the release. The minimum of 3 s is still a timer, for a table that the plan does not include yet.

## The second collapse

Release 2 collapsed again about 10 s after a kill, in 2 of 10 runs on 40 replicas. **No run on 9 replicas reproduced that, so
the cause is not proven.** The code had three mechanisms that fit the time, and all are removed:

| Mechanism | Evidence | Change |
|---|---|---|
| Staged data was released after 10 s without a copy, whatever its successors held | In our runs the fill had ended long before | The release above |
| A write that failed because staged objects had taken the space paused the fill for 10 s, the length of that timer | From the code only, and without a test | No pause in that case |
| A new primary can drop second copies, which are the only ones of the lost zone's ranges | Our first guess. The real planner at full size dropped none in 100 simulated takeovers | The plan keeps them while a first owner is absent |

## The return

Misses rose to 450 to 1,000/s when the zone came back. An empty replica got the duplicates of late requests, and the
requests of demoted owners. It counted as loaded until it had read the log, and it accepted clients before it had the plan. Those are fixed.

The misses still rise, to 400 to 600/s and once to 1,341. In that run the job's last changes coincided with the return. Peers send a
new member lookups until its first reply says that it is loading, and it serves its single copies at once, from an empty cache. A probe
before the first lookup would end the former.

## At full size

`large-partitions` ran with 40 replicas and 18,000 queries/s on one idle 32-core machine, with all files on tmpfs. Each row is
**one run**, shortened to a warm-up of 60 s, one job and an outage of 16 s (the first: 70 and 30 s). No answer was wrong.
The versions also contain cheaper lookups and planner changes, so no row is the gain of one change. Target T5 is **not met**.

| Version | Fault | Healthy: refused | Healthy: worst second, ms | All clients: worst 10 s; worst second, ms |
|---|---|---|---|---|
| Target | | 0 | 100 | 75; 250 |
| `0cdbd89` | Kill | 0 | 923 | 380; 587 |
| Changes 1 to 3 | Kill | 0 | 389 | 100; 207 |
| | Kill, `sched_autogroup_enabled=0` | 0 | 465 | 87; 162 |
| | Freeze, likewise | 6,200 | 12,627 | 10,073; 12,414 |
| And 4 and 5 | Kill | 0 | 138 | 66; 125 |
| | Freeze | 0 | 154 | 85; 144 |
| And 6, `66d9310` | Kill | 0 | 103 | 59; 106 |

The run of 12 s lost 13 idle cores at a constant load, 4 s after the fault, and the next run began as slowly. The host
probably took them: that run did not record the steal time, and a later one showed up to 8 cores of it.

| # | Symptom | Cause | Change |
|---|---|---|---|
| 1 | A median of 100 to 200 ms after an exchange | Each lookup made the manifest's one owner derive a section | Concurrent readers share the request |
| 2 | `month-end` never released 258 MiB of staged data | Corrections always leave a replaced piece in its grace period. The fill waited for those, displaced nothing, and never counted as full | A piece waits only for those that were unplanned before its demand. The release now takes 20 to 70 s; one run still held the data after 45 s |
| 3 | The fill paused for 2 s after an exchange, while lookups of staged data took twice the CPU time | The grace period | 0.5 s once all manifests are listed. A pause of about 1 s remains |
| 4 | A p99 of 390 to 465 ms after the takeover, with a median of 1 to 2 ms | Lookups with `min_lsn` waited for the next poll of `lease`, up to 1.1 s with 42 servers | A probe's answer from a new epoch starts that read. That second now has 53 to 91 ms |
| 5 | | Each lookup of a frozen owner waited its own 100 ms | The first timeout ends all. No gain was visible: 125 ms before, 136 after |
| 6 | 138 ms in the second of the exchange | Probably the owner's recompression of each range's boundary blocks | The asking server trims them |

**The second collapse.** The first run had a second peak 4 s after the kill, when the job continued on the new primary. Causes 1 and 4
apply there, and it is gone after a kill. After a freeze, the job's next change still cost 154 ms. No valid run collapsed at 10 s, so release 2's cause remains unproven.

**The return** kept a p99 of 38 to 55 ms, although the misses rose to 1,400 to 2,200/s. So the probe of a new member was not built.

**The second copy.** Staged data reached 1,021 MiB of the pool's 5,120, half of it second copies. Both copies took about 50
requests/s for 6 s. Reads on demand rose from 0.062 to 0.066 for each query meanwhile.

**A frozen primary** delayed the job by 9 and 13 s. That is the client's timeout of 10 s; its first login timeout is now 1 s, not 5.

**A wrong guess** was that Linux's division of CPU time among sessions lets one server's fill delay another's lookups. Turning it off gained nothing.

## Target T4 with processes

`tests/benchmarks/cold_query_benchmark.py` sent 150 cold queries of 12 months and 10 of 120 months to 200 replicas. None was
refused at 1,908 requests/s of a limit of 3,500, or at 425 of 700, which is the share of 1,000 replicas. Each is one run.
