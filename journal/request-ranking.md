# Ranking by saved requests

## Problem

The planner ranked partitions by their reads for each byte, and held all metadata first. Two kinds of traffic misled it in model-run tests:

- A dashboard asked 200 times a second for the 120 monthly totals of three accounts. Each query counted 120 reads, although 360 cached row groups
  served them all. Every month became popular, and the plan dropped all second copies.
- Two indexes that no query used, each a quarter of the data's size, counted as metadata. The plan kept 4 to 6 months of about 18.

In both cases the next loss of a zone overloaded the store. The measure should be the store requests that a byte saves.

## Repeated reads

A read that repeats a recent one is served by the cache that is filled on demand, so residency saves nothing for it.

| Option | Verdict |
|---|---|
| A sketch of the distinct row groups of each partition, merged on the primary | Not built. It is exact across servers, but the asking server does not know the row groups, and a report would grow with each sampled partition |
| Never count a repetition | Not built. If the keys cover a small partition, caching it on demand takes as much space as residency, and gives no second copy |
| Count a repetition only if the partition has one distinct read for each four row groups. Forget everything after 28,000 distinct reads | Tried, on one lookup in 16. The dashboard raised the misses by 18% and removed 28% of the second copies, because each of 40 servers counts each key once |
| **The same, but remember the repeated reads** | Built, as `RepeatedReadFilter`. The simulator now shows it one lookup in 2, as the real sampler does at that rate. The two changes were not measured apart |

The filter sees only sampled lookups, and takes about 1 MiB.

## Indexes

Servers sample the probes of each index as they do the reads of partitions. An index gets a priority on the scale of the column groups: two requests
for each probe, divided by its disk space. `select_indexes` visits the indexes from the highest density down. It holds one if it fits beside the manifests,
the indexes before it, and all copies of blocks of the same or a higher priority. So an unused index is held only if all data fits.

- A missing measurement evicts nothing. A new primary keeps the selection until it has 1,000 samples, and the estimate of a held index is optimistic.
- A table with few samples is estimated from the tables with an index on the same column ID.
- A popular index is always selected, because `TargetSelection` already limits the metadata of a small pool.

A saved plan of release 4 omits no index, and release 4 ignores the new field.

## Results

`fenceline-capacity-simulator SCENARIO --profile large-partitions --seconds 180`, one seed. `--rank-by-reads` gives the planner release 4's inputs.
Each cell has release 4's figure, then the present one. The requests are those of the last minute, and of 10 s without a zone.

| Scenario | Second copies, % of the pool | Requests for each query | Without a zone | Refused without a zone |
|---|---|---|---|---|
| `control` | 28.3; 30.1 | 0.0480; 0.0488 | 0.060; 0.059 | 0; 0 |
| `dashboard` | 0; 30.1 | 0.0589; 0.0488 | 0.421; 0.060 | 6.2%; 0 |
| `unused-indexes` | 0; 30.1 | 0.0533; 0.0502 | 0.403; 0.061 | 5.6%; 0 |
| `control`, 60 s, with disks of 85 MiB | 36.0; 33.3 | 0.0642; 0.0631 | 0.077; 0.077 | 0; 0 |
| `control`, 60 s, profile `pinebrook` | 30.1; 26.5 | 0.0741; 0.0739 | 0.084; 0.088 | 0; 0 |

The dashboard exercises only the filter, and the unused indexes almost only their selection. `unused-indexes` replaces every partition to give it the index,
so its first minute shows a refill with either planner, and its demand-filled cache is younger than the control's. No real cluster has run these at full size.

The simulated join showed an older weakness. A move that outlasts the others waits behind the fill of the enlarged plan. After 150 s, up to 2 ranges were still moving
in 3 of 6 seeds with release 4's inputs, and up to 5 in 4 of 6 seeds now. No read missed because of that in the tested seed.

## What remains

1. `TablePlan` should have a field for the omitted indexes. `omitted_indexes.h` keeps them in `column_sizes`, and the stored form already has its own field.
2. Manifests are still held because they exist, and an index has as many copies as its partition's metadata. Both should be groups in `TargetSelection`'s order.
3. `should_replicate` is still a threshold. One greedy order could replace it: a first copy is worth its requests for each byte, and a second one a third of that times a weight for the loss
   of a zone. A statement over several months gains only if all have the copy, so those months must be added as one group. See [second copies](second-copies.md).
4. A bulk reader of distinct keys still shapes the plan. Samples should carry their user, and be scaled to that user's share of the request limit.
5. Repeated probes of an index are not filtered, and there are no pins. A pin would be a lower limit of a partition's priority, with an expiry time in the saved plan.
