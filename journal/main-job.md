# The main job on 40 replicas

Every run here is `pinebrook` on separate virtual machines; `docs/performance.md` describes them. Each
step was measured once, on caches that kept warming between steps, so small differences mean little.

## Roofline

A GET is log-normal with p50 30 ms and p99 100 ms. If a share f of the queries waits for one GET, the
overall p99 is that distribution's quantile 1 − 0.01/f: 49 ms at f = 0.057, and 65 ms at f = 0.15. Two
GETs in sequence have a median of about 65 ms, so fewer than 1% of the queries may need two. That, and
not the hit rate, is the tight constraint: 5% of the queries are uniform over 1.08 million partitions,
and each needs its manifest before its rows.

## First attempt: congestion collapse

From cold caches the cluster answered about 1,500 queries/s and refused the rest, and had not recovered
after 70 s. There were three causes.

1. **Manifests.** Each query read 2.8 manifests, and nearly all were cold. At 3,000 requests/s,
   reading all of them takes 6 minutes.
2. **Slow refusals.** A read waited up to 250 or 500 ms for quota. Those queries held all 2,560 client
   connections, so cached queries queued behind them.
3. **Probes.** Each waiting read probed its owner every 60 ms. The extra packets made owners late, and
   one replica bypassed healthy owners 662 times, which added store reads.

The next three changes were made together, so their separate gains are unknown. With them, and with
4 cores for each replica, a cold cluster reached the full load in 24 s.

| Change | Alternative rejected |
|---|---|
| A manifest of up to 512 bytes lives in the partition map. The load wrote 26,415 manifest objects, not 1.08 million, and took 324 s, not 426 s. | Prefetching all manifests with spare quota. It also helps at full size, where no manifest is that small, and is the next thing to build. It would not have shortened the cold start. |
| A lookup waits at most 100 ms for quota, and waiting reads share one probe. | |
| The limit rises while lookups are refused and the store throttles nothing. | A fixed limit never provokes a 503, but makes warming on a faster store as slow as on S3. The cost is one burst of 503s per hold period in true overload. |

## Wrong guess: two cores are enough

450 queries/s on a replica looked like a tenth of a core. On 2-core machines the replicas were
saturated, and the p99 stayed above 7 s. A query made 3.6 peer reads, each with six thread wake-ups
across two machines, and the tunnel took as much CPU as the server. Reading disk entries from the page
cache with `RWF_NOWAIT` removed two of those wake-ups; its gain was not measured apart from the move to
4 cores.

## Inline manifests made the stream heavy

A table version grew from about 10 KB to 36 KB, and the primary sends each to 41 followers: about
110 MB/s during the job. Compressing streamed objects, together with keeping metadata longer on disk:

| | Before | After |
|---|---|---|
| Lookup p99 during the job | 117 ms | 81 ms |
| Acknowledgement to visibility, p99 | 180 ms | 96 ms |
| Lookup p99 without the job | 73 ms | 69 ms |

Smaller map pages would also have shrunk the stream, but make the first read of a table two requests
in sequence.

## What remained after the first round

The p99 fell from 71 to 65 ms over three further runs, as the remaining manifests and index pages
reached the pool. A miss crosses the tunnel three to five times, at 2 ms or more each.

Not built then, in the order of their expected gain:

- Having the owner evaluate the key range. A lookup now moves and decodes a 30 KB row group for 20 rows,
  which we expect to be what limits the load to 30,000/s. We did not profile that step.
- A minimum and maximum of indexed columns for each row group, which would save invoice lookups their
  index page.
- Warming a partition before it is swapped in. Store requests per query rise from 0.06 to 0.08 during
  the job.

Hedged GETs were rejected by calculation. A second request after 45 ms adds 21% to the requests, and
beats 65 ms in only 22% of the cases where the first does not.

## One machine is not enough

We timed `848bf08` (the baseline) against `e520414`, alternately and three times each, with all 44
processes on one 32-core virtual machine whose host was busy. Both were overloaded at 18,000 queries/s,
so the comparison shows no gain.

| | Baseline | `e520414` |
|---|---|---|
| Lookup p99, job and after (s) | timed out, 12.8, 12.6 | 12.5, timed out, 11.3 |
| Refused | unknown, 71%, 70% | 71%, unknown, 25% |

The store throttled nothing, so the likely cause is CPU: 1.2 ms for each query on a replica is 22 cores,
before the client and the emulator. We did not profile it. Having the owner evaluate the key range would
address this too.

## Second round: reaching the targets

Those three changes are in [owner-evaluation.md](owner-evaluation.md), [archive.md](archive.md) and
[warming.md](warming.md). One run of each step on 40 replicas, with 15 or 20 s after the job:

| Step | p50 (ms) | p99 (ms) | p99 at 45,000/s (ms) |
|---|---|---|---|
| Owners evaluate lookups; channels on the I/O threads; one client | 12 | 72 | 441 |
| The same servers, four clients | 5.8 | 68 | 70–75 |
| Batched requests, grouped partitions, warming of swapped partitions | 5.0 | 62 | |

**Wrong guess: the replicas limited the load to 30,000/s.** The one client's network tunnel did. It also
added 6 ms to every query at 18,000/s. We noticed it only because the p50 stayed at 10 to 20 ms on the
`fast` store, with idle replicas. The first round's figures had the same flaw, so they understate that
code, by an amount that we did not measure.

**Hedging, rejected above by calculation, works without the delay.** A duplicate sent at once takes the
p99 from 49 to 36 ms. It doubles the requests, so it is off; see [admission.md](admission.md).

**A frozen replica** held one query in 40 for the client's whole attempt timeout, which no server can
prevent. The client now stops sending to a replica that is silent for 0.5 s, as a load balancer would.
That part of the gain after a freeze is the client's, not the server's.

## 200 replicas: the limit that rose without end

The first cold start at 60,000 queries/s refused 80% of the queries and did not recover. The request limit
rises while the store sends no 503, and the emulator on `fast` sends none: its network queued the requests
instead. Each waiting request holds a connection, the emulator ran out of file descriptors, and 98% of one
replica's store requests failed. A lookup's read that takes over 250 ms now lowers the limit.

We then warmed for two minutes on `s3`, and the fixed build carried 180,000/s from a pool that still needed
0.029 requests per query. We did not repeat the start from empty caches, so the fix is confirmed only by
that run and a unit test. The published `scale-out` figures are from that build, `9ccca7b` with this fix.
A first run of it, with 20 s after the job, had a p99 of 52–60 ms.

## Visibility

An intent's objects traveled in the message of its slot. During the job, a slot holds the intents of some
changes and the commits of others, so each commit waited for the compression, transfer and decoding of a dozen
table versions. The primary now sends the objects when it starts to write the slot, about 100 ms earlier.

With 40 replicas at 500 queries/s on one 8-core virtual machine, and 900 tables of 120 partitions, in 16 runs
of each version on three such machines:

| Acknowledgement to visibility, p99 | Median (ms) | Range (ms) | Runs within 70 ms |
|---|---|---|---|
| Objects with the slot | 72 | 62–122 | 7 |
| Objects ahead of the slot | 65 | 59–82 | 12 |

The second version also has the new warming. The bytes are the same, so on 200 replicas the primary's network
may still be the limit; that was not measured. Not built: sending a version as a difference from its base, which
would remove most of the bytes. A follower need not have the base, so the version's owner would need a full copy.

## The p99 when the pool holds all data

A tenth of `pinebrook` on 4 replicas, with all processes on one 8-core virtual machine, and with the pool
filled by uniform lookups until no query missed. Three runs on each of three machines of the same model:

| Machine | p50 (ms) | p99 (ms) |
|---|---|---|
| 1 | 0.38–0.42 | 0.92–1.26 |
| 2 | 0.67–0.82 | 2.15–2.42 |
| 3 | 0.77–0.91 | 1.99–2.36 |

So the machine decides whether the target of 2 ms is met. The tail is the 12-month totals, which are 15% of the
queries and have a p50 of 1.3 ms on the slower machines. On machine 3, lookups that hit in memory have a p99 of
0.8 ms. The replicas' profile is flat: 29% kernel, 10% mimalloc, 7% Zstandard, and no function of ours above 1%.

Two guesses were wrong, and the server is unchanged:

- **Reports delay the lookups.** Without them, the p99 on machine 3 was 2.2 ms.
- **Waking an idle virtual core is slow, so polling would help.** With an idle-priority busy loop on each core,
  the p50 fell by about 10%, and the p99 nearly doubled.

## Two cores

On two cores, `small` had a p99 of 300–830 ms while the staging tables loaded. Part of that was the client's: its
32 threads that generate rows starved the one that times the lookups. With those threads at niceness 10, four runs
gave 105, 118, 125 and 547 ms. Both cores are saturated in that phase.
