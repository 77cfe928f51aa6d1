# The simulator, and the bugs that it found

## Problem

The dangerous interleavings need several rare events in a row: a lost reply, a pause, a takeover and a
truncation. A real cluster produces a takeover every few seconds at best, and cannot replay a failure.

## Design

| Choice | Reason |
|---|---|
| State machines that queue effects, instead of a simulated coroutine runtime | The simulator needs no hook in production code, and a seed takes about 2 ms of CPU time |
| The checker's truth is the first object created under each slot's key | It shares no logic with `LogState` or `LogReader`, so one bug cannot hide in both |
| A random subset of the faults for each seed | With all faults on, one would mask another, and few commits would happen |
| Short leases, retention and checkpoint intervals | A seed covers about 7 simulated seconds, yet has two takeovers and 15 commits on average |
| Defects are planted in `ServerBehavior`, a test class | Production classes have no switch that breaks them. Three of the five defects therefore test the checker against a model of the read path, not against the real cache |

## Bugs found

The state machines had never run. 8,188 of the first 50,000 seeds failed. A reading of the code had
predicted the first five kinds; none lost an acknowledged commit.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 29 | A server acts as the primary at LSN 0 while LSN 3 is acknowledged | A deposed term stays until its slot in flight has an outcome. When the same server acquired a later lease, the old term used that lease's expiry | A term's expiry requires its own epoch in both the lease and the log |
| 99 | Two tables have the same name | A `CREATE` timed out with 08007 and released its name lock. A second `CREATE` saw no such table, and then the first slot landed. The base version check cannot see this, since the table IDs differ | When a commit that was reported as unknown lands, all transactions begun before then abort |
| 1 | An object is deleted within the retention period | A deposed primary's collector kept its list of ages, while the successor's `COLLECTED` records shortened the garbage queue | Collect only while the term is current |
| 6,449 | Slots and snapshots stay in the bucket | Truncation stopped two listing delays after a checkpoint, but a stalled writer can land later. A deposed primary also wrote snapshots past its successor's checkpoint | Sweeps repeat at growing intervals; checkpoints stop with the term |
| 1,610 | Uploads stay in the bucket | `ABORT` after the commit timeout made the objects garbage while their uploads were still running | A separate record, `ABANDON`, follows the end of the uploads |
| 4 in the next 50,000, then 4 in 1,000,000 | An upload stays in the bucket | A clock that jumped forward ended the retention period early, before a delayed listing or a duplicate PUT | Ages are the sum of the collector's waits, so a jump shortens retention by at most one wait |

A wrong turn: we first took the last row as outside the clock assumption, and let the checker tolerate
abandoned uploads in seeds with clock jumps. The first run of 1,000,000 seeds then showed the same cause
on committed objects. We fixed the collector and removed the tolerance, and the retention check now
applies under clock jumps too. Simulated timers do not fire early on a jump; a real one would, once. The
second run of 1,000,000 seeds had no failure.

## Changes from reading the code

- A candidate that reached the lease but not the log held the lease for ever. It now releases it after 5 s.
- A deleted `lease` restarted the epochs at 1, and caught up with the log by one per period.
- A switchover waited for the next renewal, up to 500 ms, before it released the lease.
- Polling was capped per poll, but not per slot read, and not at all before the first heartbeat.
- A snapshot of any size could be written every second.

The first test of the polling limit expected 700 requests/s from 40 replicas within 6 s of a cold start,
and measured 1,009. That bound was wrong, since replicas start without knowing their number. Its replacement
required the store's limit in the first 3 s, and 700 requests/s over a minute.

An independent review agreed about the bound, but found the replacement too weak. It averaged over the
recovery after the fault as well (3 s became 4.3 to 4.7 s), and never checked the documented 650 requests/s.
The test now counts only during the fault, for each seed: under 3,500 in each of the first three seconds
(at most 1,302 measured), under 700/s over the minute (512), and under 650/s after the first 10 s (421).

## The pooled cache

The pool is coroutines with timers, not a state machine.

| Option | Result |
|---|---|
| Extract its decisions into a state machine | Not built. Merged misses and cycles of waits live in the coroutines, which would have stayed untested |
| Run the real classes, and replace the clock at link time | Chosen. The only seam in production code is `ChannelNetwork`. `--wrap` replaces `steady_clock::now` and the entropy source, and denies Asio its timer descriptor, so each poll compares the timers with virtual time |

Each server has an `io_context`, which is polled once per simulated millisecond, and not at all while it
is frozen. A seed covers about 32 s and takes about 70 ms of CPU time. Channels lie in one array, because
the publisher orders its followers by address in memory.

Besides the seven defects in `ctest`, six were planted in the production code, one at a time:

| Defect | Failed seeds of 100 | Check |
|---|---|---|
| An owner's reply is not verified | 32 | Bytes |
| A peer's request joins a read that waits for a peer | 2 | Termination |
| A silent owner is not bypassed | 0 at first, then 8 | Termination |
| A bypass never ends | 68 | Convergence |
| A closed channel is not opened again | 48 | Convergence |
| A changed membership is not sent | 25 | Convergence |

The silent owner was missed because any freeze or partition allowed a read its full timeout. Now only
faults of the store do. The first 31 failures in 1,000 seeds were the simulator's own: it did not restore
the member list of a server that was frozen when the faults stopped.

It found one defect in the product. A slice that an owner evaluated had no checksum, so a corrupt reply was
a wrong answer, in 14 of 60 seeds. The owner now appends one. It does not cover a fault during the evaluation.
