# The residency plan and its simulation

## Problem

The pool must know what to hold before it misses, from sampled counts that are sparse over 1.08 million
partitions, on disks from 128 MiB to 2 TB. Each change of the plan moves data, so noise must not change it.

## Design

| Stage | Decision |
|---|---|
| `PopularityModel` | A count is shrunk towards its table's rate times a profile by age that all tables share. Counts belong to an age, so a new month is popular at once and the 13th cools at once. They halve in 5 minutes, but not while the database is idle |
| Priority | One level for each factor of 2 in reads per byte, left only half a level beyond its bounds. It is the only input to the order, and seeds the model after a restart |
| `TargetSelection` | Popular blocks (half the mean or more), all metadata, second copies of the popular blocks if all fit in 84%, second copies of metadata, then the next most popular up to 88%. It runs again with each member's limit of 93.5% |
| Small pool | If one copy of the popular set does not fit, only partitions that are read about 4 times as much per byte as the one at which the pool would be full are resident |
| Splitting | A range has at most 1/5 of a disk and 1/4 of a replica's reads, and 1/32 of a disk where that leaves 128 MB of each partition. Nothing below 512 KB of a partition is split. The hash interval's width records the range's share |
| Assignment | Least utilization first, 85% by bytes and 15% by reads. A range moves only for a gain of 4%, second owners first, and first owners at 4 GB/s in the whole pool; see [moves](failover.md#moves). An absent member keeps its ranges for 5 minutes |

The longest plan of each full-size run took 0.4 to 0.9 s on a machine with a load of 20 to 60 on 32 cores,
and up to 3 s in three earlier runs. It was not timed on an idle one.

## The simulator

`fenceline-capacity-simulator SCENARIO [--profile NAME]` runs every lookup. An hour takes about 100 s.

| Production code | Modelled |
|---|---|
| `PopularityModel`, `ResidencyPlanner`, `FillScheduler` with `FillPriority`, `AdmissionController`, `divide_request_limit` | The workload, the routing of lookups, `FillInventory`, `Filler`, `FillFetcher`, staging, the demand-filled cache, the store's latency, disk bandwidth |

- One piece stands for all blocks of a range in a partition, and is useless until it is complete.
- Reports only take quota (525 requests/s) and a quarter of the disks' bandwidth.
- Latency is the wait for quota and for the store. It omits the network, CPU, disks and `min_lsn`.
- Clients do not repeat a refused query. Every read is hedged if quota allows. The request limit is constant.
- An invoice lookup reads one index page. Filters, index directories and the daily table are omitted.
- Warm scenarios start with an almost empty demand-filled cache. Staged copies last until the final owner has them.

**All figures below are simulated**, with one seed, unless they say otherwise. Requests per query
exclude hedges and the fill.

## T15: 250 TB

| Scenario | Result | Target |
|---|---|---|
| Cold start | Refusals fall below one in a million after 48 min (50 min in the run before). After 1 h: p99 73 ms, 0.12 requests per query | 1 h |
| The hourly job, staged in 30 min | No refusal; p99 35 ms before and after; final owners complete after 8 min | No refusal, 1.15 × |
| A new month in every table, staged in 1 h | No refusal; p99 35 ms before and after | The same |
| A lost replica | No refusal; all copies are restored after 16 min, the grace period included | 1 h |
| A lost zone | No refusal and p99 36 ms in the grace period. After it, 2 to 27 refusals in a million and p99 42 ms, while ranges move | |

## What two copies cost, and small pools

Requests per query after 10.8 million queries; at 250 TB, directly after the fill. "On demand" plans
nothing, as release 1 did. The 5% pool runs 3,000 queries/s.

| Pool | Policy | `pinebrook` | `large-partitions` | 250 TB |
|---|---|---|---|---|
| Full | On demand | 0.051 | 0.044 | |
| Full | One copy | 0.047 | 0.042 | 0.047 |
| Full | **Two copies (the default)** | **0.064** | **0.056** | **0.064** |
| Full | Two copies, with 80% resident, not 88% | 0.065 | 0.057 | |
| Full | Two copies if they fit in 75% | 0.047: they do not fit | 0.054 | |
| Half | On demand | 0.067 | 0.059 | |
| Half | Default | 0.068 | 0.060 | |
| 5% | On demand | 0.990 | 0.560 | |
| 5% | Default | 0.985 | 0.565 | |

Second copies take 37% to 41% of the pool, and cost a healthy cluster 35% more requests and 3 ms of p99.
The small pools are within about 1% of demand filling, in either direction.

## Comparison with real runs

| Run | Measured | Simulated |
|---|---|---|
| Release 1, `pinebrook`, warm | 0.055 | 0.051 to 0.054 on demand |
| Commit 405f3c5, `large-partitions`, 50 s after empty caches | 0.058 | 0.059 from 60 to 120 s; 0.056 after 10 min |

Both are single runs on 40 separate replicas. That commit has the plan and the fill, but format 1 indexes.
Its p99 was 55 to 58 ms, against a simulated 34 ms, so use the simulated p99 only for ratios.

## What failed

- **All metadata first.** Loading it takes 3.9 million requests, or 28 minutes, and refusals then lasted
  for 80 minutes. With popular blocks first they ended after an hour, but second copies waited for
  hours behind the other metadata. Second copies need no quota, so they now precede it.
- **Whole index shards.** A shard of `large-partitions` covers all of its 200 hash intervals, so each replica would
  have held all 120 shards, more than its disk. An owner now holds the directory and its own pages.
- **Balancing at once.** Five minutes after the loss of a zone, it moved 6% of the popular data to replicas
  that lacked it, and 2.7% of the queries were refused. At 4 GB/s the p99 reached 47 ms.
- **Balancing the demand-filled bytes too.** A member that was mostly a second owner then had no free space,
  and its limit took resident months from whole tables.
- **Ignoring file sizes.** Rounding to 4 KB adds about an eighth to the blocks of `pinebrook`.

## Later corrections

Each has a unit test. They were measured only together, in [full-size-runs.md](full-size-runs.md).

| Fault | Cause | Change |
|---|---|---|
| Format 2 raised `pinebrook` from 0.068 to 0.073 requests per query | Its 3,400 index objects, 191 MB, had two resident copies. No lookup reads them, because bounds locate each invoice | An ordered index is planned only if its values overlap those of a neighbour in the same page of the partition map |
| A job's p99 was 700 ms when the plan exceeded the disks | The filler made room for staged bytes only after their write, which needed that room. A 128 MiB disk left 4 MB for a block of 4.6 MB | A load reserves its space first. The estimate also counts a file for each index segment |
| Manifests of old months were loaded last but one | The order was by reads for each byte, which is right for space. The quota counts requests, and 300,000 popular blocks of 4 to 16 KB came first | Blocks of up to 64 KiB load after all metadata. The order of eviction is unchanged |
| The fill read again what lookups had just read | It built pieces only from other pieces | It also joins demand-filled row groups |
| A cold start moved 9 to 14 GB of manifests | 400 owners of ranges each read all 120, of 245 KB | The manifest's owner derives the section |
| Ranges were never merged | | Each plan merges at most one pair for each table, if it is below a quarter of the limit by keys and by hashes. By keys alone, ascending keys would put every old hash interval into one range |

That the plan takes 4.4 of 5.4 GB is no fault. The rest is filled on demand, with the popular accounts of old
months, which are read more for each byte than a further whole month.

## Open

- A table of many tiny partitions is never split, so one disk limits it.
- A merge is not handed over: its owners miss on the smaller half until they have copied it.
- Traffic to one old partition follows its age, so it is misplaced for minutes when a month is added.
