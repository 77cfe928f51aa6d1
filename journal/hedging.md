# Hedging by default, and a quota for each request class

`admission.md` left hedging off: it doubles the requests of misses. But the p99 of the main job is the
store's latency, and two thirds of the quota were idle. The fill is a new competitor for that quota.

## One bucket or several

Release 1 had one token bucket for each server, and a fill level below which each class stopped. Scans
stopped at 50% and hedges at 75%, so a running scan ended all hedging on its server. Reordering the
levels is not enough, by calculation: a server reports its missing tokens as demand, so 40 buckets that
the fill holds half empty ask for the whole limit in the name of lookups.

Now each server reports four demands, and the primary grants four rates. Hedges may also borrow from
the lookups' burst, which absorbs the variance of 27 misses/s. Borrowed tokens are not reported as demand.

`quota_division_test.cpp` runs the production code with Poisson arrivals and a 100 ms control delay.
All figures are simulated requests/s, of 2,975:

| Replicas, misses/s, other load | Refused | Hedges | Fill | Scans |
|---|---|---|---|---|
| 40, 1,112 | 0 | 1,112 | | |
| The same, fill on all | 0 | 1,102 | 476 | |
| The same, one scan | 0 | 1,103 | | 475 |
| The same, fill and scans on all | 0 | 1,102 | 312 | 164 |
| 40, 2,704 | 0 | 271 | | |
| 200, 2,704 | 0 | 0 | | |
| 40, 18,000, fill and scans | 17,390 | 0 | 2,380 | 0 |
| 40, none, fill and scans | | | 2,448 | 525 |

The first version let hedges take a quarter of any burst. With 200 servers a burst is 15 tokens, and
one lookup in 27,000 was refused. Hedges now leave 20 tokens while the cluster is saturated.

## The fill's guarantee

A fixed share of 80% would refuse lookups whenever a month is loaded. So it is 5%, and rises to 80%
as lookups go from 1 to 1.2 times the limit, when they are refused in any case.

That rule can sustain itself. Lookups at 20% of the quota are refused, their retries count as demand,
and the overload lasts until the fill has finished, which takes hours at 250 TB. The guarantee
therefore follows *distinct* reads: a server remembers the hashes of refused reads, and does not count
their repetitions. After 1 s of overload, 1,500 misses/s with retries return to no refusals.

## When a duplicate is useless

A duplicate wins if it saves 5 ms and a quarter of the first attempt. By calculation that happens for
35% of the reads of `s3`, and 12% of those of `s3-cold`. The threshold is 22%. The average has a weight of
1/128, so its deviation of 3 points puts `s3` four deviations above the threshold. Below it, one read in
16 is still duplicated, so resuming takes about 1,500 reads. While most reads take less than 15 ms,
none is duplicated, not even as a probe.

The policy is one for each server, not for each object. A store with both cold and warm objects is
hedged wholly or hardly at all.

## The roofline of the main job

A GET's latency is lognormal with a p50 of 30 ms and a p99 of 100 ms. If a share *m* of the queries waits for *n*
concurrent GETs, the p99 is the time *t* at which *m* × P(GET > *t*)ⁿ = 1%, plus the network's share of a miss.

| *m* | *n* = 1 | 2 | 3 | Requests/s of *n* = 3 at 18,000 queries/s |
|---|---|---|---|---|
| 0.064: two copies | 50.6 ms | 34.4 | 28.5 | 3,460 |
| 0.047: one copy | 45.3 | 31.5 | 26.4 | 2,540 |

On the separate machines, an ICMP round trip under load had a p50 of 2.1 ms and a p99 of 7 to 8 ms. A miss takes three
round trips, or four through an index. On the `fast` store the uniform lookups had a p50 of 10 to 13 ms, which is
the network's share. So two GETs give 45 to 47 ms before jitter, and three give 39 to 41, which the limit does not allow.
On one machine with spare quota the measured p99 is 31 to 34 ms.

| Design | Result |
|---|---|
| One duplicate | 50 to 53 ms; see [full-size-runs.md](full-size-runs.md) |
| A second one from the lookups' expiring tokens | A fifth of the misses got it. `pinebrook`: 48 to 49 ms on three clients, and 66 on one whose p50 was 17 ms. `large-partitions`: 53 to 59 ms, and 50 to 54 without reports |
| **Also from the hedges' headroom and the primary's idle share, up to 95% of the limit** | The default; see the last runs there. It costs about 900 requests/s more than one duplicate |
| A delayed second duplicate | Not built. After 15 ms, 83% of the reads are still pending, so it saves almost no request |
| One copy | Not built as a default: 7 ms less by the table, but a lost zone then refuses queries |
| Skipping the owner of a block that is not resident | Not built. It saves one round trip, but needs the manifest at the asking server and bypasses the demand-filled cache |

## The cold start of `pinebrook`

We suspected the format 2 indexes. They are 3,400 of about 350,000 objects to load, and were not the cause. An empty
pool needs about one request for each of those, or 2 minutes at the configured limit. It is faster only while the limit
rises on the `fast` store, and there were four separate effects:

| Effect | Evidence | Change |
|---|---|---|
| The fill took its 80% for blocks of 12 KB, which are worth one miss each and not 150 | 0.126 fill and 0.069 demand requests per query, with a p99 of 16 s | Only requests above 128 KiB raise the guarantee. They also precede hedges that cover few reads, which gives the fill 430 instead of 145 requests/s at 0.12 misses per query (simulated) |
| Hedging stayed off for a minute afterwards, so the fill seemed to take its quota | Hedges rose slowly and few were refused. Both attempts of an overloaded server are slow, so the win share had fallen | The share is reset while the store is fast, and probes weigh twice as much |
| The emulator read its files from disk | The guest had evicted its page cache while idle | The benchmark keeps the emulator's files on tmpfs |
| One slow read lowers the limit | It rose to 9,000/s, fell back within 10 s and stayed there | None; see below |

With the first three changes, empty caches at full load still had a p99 of 10 to 14 s for 40 s, while the limit
stayed at its configured value. The p50 had fallen below 60 ms by then.

**Requiring a majority of slow reads failed.** The limit then rose to 12,000 requests/s, beyond what the emulator's
tunnel carries. Stalled requests were duplicated on new connections, outside the quota, and that kept the link saturated
after the limit had fallen: 5,700 attempts/s for 1,300 responses, and 83% of the queries refused. The change was reverted.
Duplicates of stalled reads have since been given a budget, which was not measured on separate machines.
