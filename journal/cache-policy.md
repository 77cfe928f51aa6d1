# Admission and eviction in the cache tiers

## Problem

The disk tier admitted everything, so an export larger than the cache evicted every entry that was not
being read at the time. Its index took 50 bytes or more for each entry, and start-up read one header for
each: over 3 GB and 65 million reads for 2 TB.

## Policy

`disk_cache_benchmark` replays one owner's share of 30 million `pinebrook` queries, with their 5% of
uniform ones, through the real classes, and counts the last third. It models row groups only, with
8 MiB of memory and no cache on the asking side. The figures are store reads per query.

| Admission when full | An eviction may rewrite | 128 MiB (31% of the data) | 64 MiB (16%) |
|---|---|---|---|
| First miss (before) | 3/4 of its segment, in order | 0.0532 | 0.0767 |
| Second miss | 3/4, in order | 0.0565 | 0.0791 |
| Second miss | 3/4, most used first | 0.0515 | 0.0720 |
| Second miss | 15/16, in order | 0.0495 | 0.0671 |
| **Second miss** | **15/16, most used first** | **0.0492** | **0.0661** |
| Second miss | Everything | 0.0490 | 0.0658 |
| First miss (`--disk-admission first-miss`) | 15/16, most used first | 0.0514 | 0.0754 |

The second row was a surprise: a model without segments had predicted a gain. With second-miss
admission most entries are in use, so the rewrite limit dropped popular ones, which then needed two
misses to return. No limit is slightly better still, but one write could then rewrite the whole cache
three times.

That model, which is not in the repository and draws its queries a little differently, also compared
policies that we did not build:

| Policy | 128 MiB | 64 MiB | Bytes written per query, 64 MiB |
|---|---|---|---|
| LRU | 0.0516 | 0.0971 | 1,700 |
| First miss, with rewriting | 0.0498 | 0.0708 | 4,600 |
| S3-FIFO | 0.0490 | 0.0669 | 3,300 |
| Second miss within 1 to 2 cache sizes of misses | 0.0490 | 0.0657 | 2,000 |
| Second miss within 1/4 to 1/2 | 0.0476 | 0.0637 | 1,000 |

No policy helps in the first 5 million queries at 128 MiB: all make 0.086 reads per query, nearly all
of them first reads. A short benchmark run therefore measures warming.

The memory tier keeps S3-FIFO. Without its probation queue (`skips_probation` on every insertion, which
is CLOCK), it missed 1.70 times per query, not 1.59, and a scan would displace it.

The cost of second-miss admission is one more store read for each row group that becomes popular, unless
it stays in memory. Popularity that shifts was not measured.

## Index

An entry is 8 bytes: 24 bits of its hash, the segment, the offset and a use count. The entries are in
sorted arrays of about 1,000, because a hash table at this size would be half empty. One lookup in 16,000
finds another key's entry; the full key and the checksum on disk then make it a miss.

Each segment has a second file with 12 bytes for each entry, which start-up and eviction read in one
call. 65 million entries load in 6.6 s from the page cache, with a peak of 782 MiB that includes 64 MiB
of miss history. That leaves little of the 1 GiB that a replica may use beyond its caches, so count the
index as part of the cache when sizing. Use counts are not saved.

## The floor of `small`

A model with the benchmark's popularities, whose cache holds the row groups with the most reads per byte
and no metadata, gives these floors. The measured runs had 5 MiB of memory on each replica, and no job.

| Disk cache of each of 3 replicas | Floor: requests per query, p99 (ms) | Measured |
|---|---|---|
| 20 MiB, the profile's | 0.44, 84 | 0.44–0.50, 89–95 |
| 25 MiB | 0.22, 70 | 0.23, 80 (one run) |
| 40 MiB | 0.025, 35 | 0.061, 56 (one run, still warming) |

The profile lies on a steep part of the curve. Its 12-month totals touch half of the data, the pool holds
30%, and such a query waits for the slowest of several requests. `--hedge-share 1` gives 57 ms.

If memory extended the disk without loss, the second row would be the floor. We tried to get there by keeping
12% or 18% of the row groups only in memory, and caching no slices. That gave 0.45–0.47 requests per query
and no better p99, and caching no slices alone gave 0.51 (one run each). Probably the decoded manifests, which
every replica needs, fill most of 5 MiB; we did not measure that. It was not kept.

## Erased entries

An erased entry of the memory cache kept 224 bytes until its eviction. The tier for table versions rarely
evicts, so every commit added such entries, up to the tier's 768 MiB. A shard now removes them after as many
erasures as half its entries.
