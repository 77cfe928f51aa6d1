# The primary's stream on 200 replicas

## Problem

With a log delay of 50 ms, a change became visible on 200 separate replicas after 109–127 ms (p99). The target is 80 ms,
also for 600 changes in one transaction. The primary sent every new table version, compressed, to every follower.

## Roofline

A version of 120 partitions compresses to about 12 KB, of which a change alters about 200 bytes.

| For 200 followers | Each follower | All | At 10 Gbit/s |
|---|---|---|---|
| The job and its staging, with full versions (measured) | 7.4 MB | 1,480 MB | 1.2 s, over 8 s |
| The same as one transaction (measured) | 4.9 MB | 980 MB | 0.8 s, nearly all at once |
| The floor: two log records and 200 bytes for each change (estimated) | 0.4 MB | 80 MB | 64 ms |
| The COMMIT slot of the one transaction (estimated) | 0.2 MB | 40 MB | 32 ms, after the acknowledgment |

Only what follows the acknowledgment must fit in 30 ms. Everything else has one or two slot writes, 50 to 200 ms. So
deltas alone cannot meet the target for the large transaction: its slot must also leave that path. One small message to
200 followers takes 3.3 ms on four threads. In the primary's profile, encryption and copies were small; system calls,
wake-ups and page allocation took most of the time.

## Options

| Option | Result |
|---|---|
| A relay tree | See below. Not chosen |
| Deltas for all | A follower loads only the tables that it reads or owns, so most lack the base. Ownership follows the checksum, so the new version's owner lacks it too, and would read the store |
| Deltas, and followers without the base ask the primary | Not built. A table's first change would still send 200 copies, one round trip later |
| **Deltas for all, and full copies for three owners and the standbys** | Chosen. A follower without the base reads from the owner, as it would have before the change. Up to three replicas get what they got before |
| A common prefix and suffix as the delta | Not built. A transaction that drops the oldest month and adds the newest changes both ends. Zstandard with the base as its prefix is one call, and gives under 500 bytes for that |
| A COMMIT slot as a delta of its INTENT slot | Not built. Other slots can lie between them, and its garbage list is new |
| **A large slot during its write, and then its checksum** | Chosen. What follows the acknowledgment is 9 bytes for any transaction. A follower applies nothing that is unconfirmed; the simulator detects one that does |
| **Decoding a large version at its first read** | Chosen. Otherwise each follower decodes hundreds of versions on the thread that applies the next slot |

`experiments/relay_tree` has real TLS channels in one process, and models a link of 10 Gbit/s and 0.5 ms for each
sender. Milliseconds until 99% of 200 followers have a message; the range of three medians of nine:

| Message | Direct | Tree of fan-out 14 |
|---|---|---|
| 20 bytes: a confirmation | 3.3–3.8 | 2.3–2.4 |
| 10 KB: a slot of the job | 3.2–3.4 | 2.6–2.9 |
| 200 KB: the full versions of one such slot | 34 | 9–10 |
| 4 MB: the full versions of the one transaction | 642 | 99–114 |
| 10 KB, while one follower stalls for 200 ms | 3.3–4.0 | 202 |

We had expected the tree's second hop to make small messages slower. It does not, because it also divides the system
calls. But it gains 1 ms once the messages are small, does not meet the target with full versions, and lets one replica
delay 14 others until a failure detector notices.

## Result

`scripts/benchmark_stream.py`: 200 replicas, 900 tables and 300 queries/s on one otherwise idle 32-core AMD EPYC virtual
machine. Commits `e2e1e04` and `c3601de`, alternately. The bytes include the staging, the plan and the heartbeats.

| Figure | Before | After |
|---|---|---|
| 600 transactions: visibility p99 (ms) | 74.7, 74.1, 69.9 | 81.8, 68.7, 72.7 |
| Sent (MB) | 1,477–1,484 | 152–154 |
| One transaction: visibility (ms) | 1,751, 319, 483 | 101, 86, 115 |
| Lookup p99 in that job and 2 s after (ms) | 1,008, 108, 180 | 66, 60, 75 |
| Sent (MB) | 980–982 | 104–106 |
| CPU time of the primary's stream threads (s) | 6.9–7.6 | 3.3–4.1 |
| CPU time of a replica's protocol thread (ms) | 131–228 | 67–77 |
| Replicas' store requests for definitions, in all six jobs | 48 | 0 |

Loopback has no bandwidth limit, so separate transactions gain nothing here. Whether the bytes explain the 109–127 ms
on separate machines is not yet measured. The parts of the change were not timed separately.

The one transaction misses 80 ms here. A follower takes 5.6 ms of CPU time to apply it (`perf`), so 200 of them need
35 ms on 32 shared cores. With 6 replicas it was visible after 59 ms.

## The plan, announcements, and 1,000 replicas

Each announcement was one message to each replica. Those of 25 ms now share one. At 13,700 queries/s on 900 tables, the
plan's updates and the heartbeats together took 1.1 MB/s for 200 replicas, their reports 0.9 MB/s, and the residency
thread 5% of a core. The plan of 9,000 tables was not measured; in proportion it takes about 10 MB/s.

These limits for 1,000 replicas are extrapolated, in the order in which we expect them:

1. The number of messages. A follower costs 28 a second when idle, so 200 take 0.25 cores of the four stream threads and
   0.07 of the protocol's thread. With 1,000, that is 1.25 and 0.35 cores, one slot takes 17 ms to reach all, and the job
   occupies most of the four threads. More stream threads, or the tree, would lift that.
2. Membership. Each change sends the whole list to everyone: 30 MB, up to ten times a second while replicas start.
3. The plan: about 50 MB/s, in bursts that share the link with the slots.

## A scaled start from empty caches

`scale-out` on 200 replicas with 7.6% of the data, caches and load (13,700 queries/s), but the whole request limit, on
`s3` from the first query. Other work shared the machine, at a load average of 160, so the latencies are not
meaningful: the p99 peaked at 9 s and stayed near 1 s. The replicas answered the full rate after 12 s. Of 1.2 million
queries none was refused or wrong. One run.
