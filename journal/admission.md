# Admission control and hedged reads

`hedging.md` replaces the last decision here: hedging is now the default. `request-quota.md` replaces the quotas.

## Quotas for 200 servers

With 200 servers, a quota is about 15 requests/s, and the `scale-out` profile needs about 2,700 of the
2,975 that reads may use. We modelled Poisson arrivals, a report every 100 ms and a 100 ms delay. The
figures are the percentages of reads that waited, and that were refused.

| Design | 40 servers, 1,100/s and 2,500/s | 200, 2,700/s | 200, 2,900/s |
|---|---|---|---|
| Before: a burst of 0.5 s of the current quota, demand averaged over 0.15 s | 0 and 0 | 27 and 12 | 35 and 19 |
| A burst of 1 s of an equal share, demand averaged over 1 s | 0 and 0 | 0 and 0 | 0.08 and 0.01 |
| The same, averaged over 5 s | 0 and 0 | 0.31 and 0.05 | 2.6 and 0.6 |
| The same burst, demand from the tokens missing | 0 and 0 | 0 and 0 | 0 and 0 |
| That with half the burst | 0 and 0 | 0.30 and 0.01 | 1.0 and 0.07 |

So quotas were not part of the p99 on 40 replicas, but would have failed on 200. A server that had been
idle by chance got a quota near 1/s, and its burst shrank with it, although its next reads were as
likely as any other server's.

The burst is now fixed, and all bursts together stay below one second of the store's limit. The demand
is the average over 1 s, but at least the rate that refills the bucket in 0.5 s. The average alone failed
in the pool simulator: after an overload, we think, stale demands kept a scan waiting on an idle store.
The missing tokens alone would cap one busy server's demand at a few equal shares.
`admission_control_test.cpp` runs the real code with 200 servers.

## Starvation

Found by review:

- Collection took only unused quota, so lookups on the primary could stop it. It now has a reserve, and
  so do the primary's reads of metadata, which commits need.
- A primary that had been a standby still read through the pool, where an overloaded owner could refuse
  the reads of a commit. It now leaves the pool. This has no test of its own.
- Failed reads lengthened the back-off of the lease and of uploads, up to 1 s.
- The share for writes was a fixed 15%. Reads now yield when writes need more.

The validation of an exchanged partition is still a scan. It gets the primary's fair share, but lookups
that overload the primary itself can starve it.

## Overload

8 replicas on one busy machine had the `small` data, 5 MiB of memory and 12 MiB of disk cache each. The
store had the `s3` latency, and both it (`PUT /_admin/request-limit`) and `--store-request-limit` allowed
200 requests/s. The mix had no reports. Each row is one run of 8 s, or of the job's 5 s. Clients did not
retry (`--query-timeout 0`), except where noted.

| Offered/s | Answered/s | Refused | Store requests/s | p99 of answers and refusals | 60 changes on 4 connections |
|---|---|---|---|---|---|
| 2,000 | 1,997 | 0% | 159 | 57 ms | |
| 2,000, job | 1,922 | 6.1% | 193 | 138 ms | p50 311 ms, no retry |
| 4,000 | 3,924 and 3,859 | 2.7% and 4.3% | 177 | 121 and 130 ms | |
| 4,000, job | 3,726 | 7.7% | 181 | 133 ms | p50 293 ms, no retry |
| 4,000, job, retries for 5 s | 3,940 | 1.2% | 182 | 5.1 s | p50 323 ms, no retry |
| 8,000 | 7,504 | 6.4% | 176 | 143 ms | |

The sustainable load is about 2,000/s. Beyond it, throughput keeps rising, because cached queries need
no quota. The primary kept its lease in every run, and no answer was wrong. `test_overload.py` asserts
that lookups are refused while commits, collection and other lookups proceed.

The store returned no 503 in these runs. The first overload after a start gets 32 to 104 of them, when
the limit probes upwards, and the rows above fall in the hold period that follows.

With a limit of 500 and 12,000 queries/s, 10,780/s were answered and commits took their usual time, but
waits grew to 2–6 s. We suspect that the client or the replicas ran out of CPU, and did not confirm it.
Admission control covers only the store.

## Hedged reads

`main-job.md` rejected a second request after 45 ms, rightly, but missed the better choice. With 5.7% of
the queries waiting for a GET, the p99 is only the GET's p82, or 49 ms, and a duplicate sent at 45 ms
cannot arrive by then. It must be sent at once, for a share of the reads. By Monte Carlo, with
independent latencies:

| Duplicates | Extra requests | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| None | | 48.6 | 89 |
| After 45 ms | 22% | 48.7 | 76 |
| After 30 ms, half of those reads | 25% | 47.4 | 80 |
| At once | 15% | 46.4 | 86 |
| At once | 25% | 44.9 | 85 |
| At once | 100% | 33.4 | 54 |

Measured on 8 replicas at 3,000 queries/s, in three alternating runs of 13 s. The load average was 27
to 63, and the p50 varied from 0.8 to 6.6 ms with it.

| Options | Requests per query | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| None | 0.045 (caches still filled by an earlier run), 0.059, 0.062 | 47, 67, 56 | 93, 119, 106 |
| `--hedge-share 0.25` | 0.074, 0.074, 0.081 | 50, 64, 58 | 96, 106, 102 |
| With `--hedge-delay 45ms` | 0.073, 0.073, 0.078 | 57, 56, 63 | 94, 90, 98 |
| `--hedge-share 1` | 0.117, 0.121, 0.124 | 39, 38, 41 | 68, 62, 68 |

The noise hides the 4 ms that a share of 0.25 should gain. Full hedging is clear, but exceeds the target
of 0.08 requests per query. Hedging is off by default: within that target it buys at most 8% of the p99
for 25% more requests, and on a real store two requests for one object may not be independent.

## Clients that retry without a pause

Two replicas had a limit of 300 requests/s and the `s3` latency. For 8 s, 200 `pgbench` clients sent cold
lookups and retried each refusal at once. Single runs, on a machine with a load average near 100:

| | Retries | Cached lookups' p99 in each second (0.2 ms before) | Refusals end after the load |
|---|---|---|---|
| Release 1 | 108,000 to 256,000 | 4 to 25 ms | Within 1 s |
| A connection's third consecutive 40001 and later ones are delayed | 22,000 | 2 to 14 ms | Within 1 s |

Delaying every refusal was rejected: it would occupy the connections of a pool that cached queries need.
The remaining p99 is unexplained. The server had few handlers above 1 ms, so we suspect the machine.

Thirty clients with cold scans caused no refusal of a lookup at that limit. At a limit of 60 they caused 5,
in their first second, presumably because a scan's manifests count as metadata.

When the store's link saturated in a run on separate machines, 40% of a replica's requests stalled, and their
duplicates, which take no quota, kept it saturated. Duplicates of stalled reads are now limited to a fifth
of the requests. That run was not repeated.
