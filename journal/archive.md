# Metadata at 250 TB

Figures from the `archive` profile are aliased; `docs/performance.md` has the current ones.

## The problem

A manifest listed a whole partition and was read and decoded whole. At about 115 bytes for each row
group, that is 0.9 MB for the average partition of 58 blocks, and 30 MB for one of 2,048. A cold lookup
would transfer that (350 ms at 85 MB/s), an exchange would read it to check the bounds, and an insert
would rewrite it. These sizes are calculated: we changed the format before the profile existed.

On `pinebrook`, a replica grew to 1.2 GiB. Each table version was in memory twice, as streamed bytes and
as 120 decoded partitions, and stayed there after it was replaced.

## Manifests

| Option | Cold lookup | Verdict |
|---|---|---|
| A block list, and one row group list for each block | 3 GETs in sequence | Misses the target |
| The same, reading the whole block when its list is cold | 2 GETs, 4 MB | 47 ms more on each such lookup |
| A root object above pages of blocks, inline while small | 3 GETs for large partitions | They hold most of the bytes |
| **The partition's record lists manifests of up to 64 blocks** | 2 GETs, at most 0.5 MB | Built |

The chosen design adds no kind of object. Its cost is about 70 bytes in the partition map for each
256 MB of data, so map pages are now limited by size too. A partition of 1 TB would have a record of
280 KB, which every change of that partition rewrites.

Within a manifest, each block's row groups are one Zstandard frame, so a lookup decodes 64 block headers
and one block's row groups. The partition's record also holds the bounds of the key columns, so an
exchange reads no manifest at all. A row change loads and rewrites only the manifests from its first to
its last key. Small manifests are never merged with their neighbours.

## Partition maps

A page is now its stored bytes and an offset for each record. We rejected lazily parsed protocol buffers:
a lookup by index visits all 120 partitions, and would parse each.

| 1,500 tables of 120 small partitions, 3 replicas; one run each | Before | After |
|---|---|---|
| Stored table version | 38.6 KB | 35.0 KB |
| Growth of a replica's resident memory, loaded and queried | 237 MiB | 162 MiB |
| Growth of the primary's | 286 MiB | 135 MiB |

Both columns include caches, plans and connections. With 3 replicas, each also keeps the stored bytes of a
third of the versions for its peers; with 40, that share is negligible. The versions of 9,000 tables take
about 320 MB. We did not separate the gains of reading in place, of holding a version once, and of freeing
replaced versions.

Three quarters of a record is its inline manifest. Compressing each against the first of its page might
save half of that. We did not build it, because every miss would pay for the decompression.

Decoded inline manifests used to enter the memory cache's main queue at once. We suspected that they
displaced the manifests that cost a peer read. Admitting them through probation lowered one replica's
whole-extent peer reads from 343, 337 and 291 to 326, 281 and 282 in 6,000 queries, on a tenth of
`pinebrook`: less than we had guessed.

## The stream

We planned to stream each version as a delta against its base. A follower without the base would then
need the store, which is what the stream exists to avoid. Instead the objects travel with the INTENT, one
slot write ahead of the COMMIT, whose message is now small. The volume is unchanged. On `small`, the p99
from acknowledgement to visibility was 52–63 ms in 18 runs, with no store request for a definition. That
profile has 3 replicas and small versions, and we did not run it without this change.

## Bounds of row groups

Each row group of a block with several has the minimum and maximum of the indexed columns. If those leave
at most two row groups, the lookup skips the index page. That removes one of two GETs in sequence when
the values follow the primary key, as invoice numbers do, and changes nothing when they are random. A
test counts the requests; we did not measure the effect on the p99 by itself.

## Generating the archive

A reference carries its target's checksum, so aliases must have identical bytes, and yet keys must differ
between blocks and months.

| Option | Verdict |
|---|---|
| The emulator generates blocks on demand | The checksums must be known first: 32 million distinct row groups, even if all tables share them |
| Only the row groups that the benchmark reads are real | Not a valid database: a scan would fail |
| **Key columns that are constants in the manifest** | 16 files serve all blocks. It needs two further columns, and rules out a secondary index |

Manifests name their own transaction's blocks relatively, so one manifest's bytes give distinct block IDs
under each alias. Aliases share checksums, and therefore their owner in the pool, but no cache entry.

The first run counted 10 to 16 requests for a partition change. A new primary reads every table version
in the background, to check index summaries, and those reads were in the count. The profile now lets that
finish first.

## Full-size partitions and indexes

The profile capped a partition at 8 GB and had no index, which hid that a [lookup by invoice](merged-index-segments.md) grew
with its table.

| Question | Option | Outcome |
|---|---|---|
| 900 manifests for each month | All of real size | 60 GB, because a manifest has its month in each key |
| | **Only the first, which lookups read** | The other blocks have 5 accounts, and count as full |
| Index entries | Random ones only | Lookups find nothing, so no answer is checked |
| | A real shard for each value | 3 MB for each value |
| | **One object as every shard of a segment** | A shard does not store the bits that select it, so each real entry is in all of them, at the real density |
| Unique invoice numbers | A constant of each block | A lookup would return 145,000 rows |
| | **A column that a manifest maps in one block of each file** | 217,000 real values in each table |

A merge of aliased segments would write their 60 GB for real. So the generated merged segments also cover the staged month, and an
exchange starts none.

The first full run used default options. Its replicas took 14 to 42 ms of CPU time for each cold lookup, and 11.7 index requests for 4 pages and
directories. The requests were hedges. The time was the fill thread's: three replicas own 6,000 tables each, and each new plan made them
derive the resident indexes of those, although they had room for none. That also loaded all merged segments, and a replica had 2.0 GB
resident. The filler now skips this for a table without planned copies. The documented command now turns the fill and hedging off.

## Lookups during a new month and an index build

`archive-job` cannot send 18,000 lookups/s: aliases share no cache entry, so no disk here holds the popular months. It keeps the
main job's store requests instead, about 1,900 a second. `docs/performance.md` has the runs.

- The first run ended with a wrong answer, which was the generator's. A filter depends on the hash bits that select its shard, so one object
  cannot be every shard of an unmerged segment. The new month now has distinct shards for its real values.
- A replica [crashed](bugs/bug-V171-fill-crashes-after-plan-change.md).
- The build costs no refusal, and no partition change waited for it. It indexed about 150 small blocks a second, or 25 TB in 12 h (calculated).
- The unmerged month adds about 400 GETs/s at 300 lookups/s, and causes refusals at 400. Its filters have 1.5 GB, which a real pool would hold as
  staged data. That was not measured: it needs `ARCHIVE_DISK_CACHE` of several GiB. Otherwise the remedy is that an exchange moves the
  staging table's merged segment, so that a lookup reads one more page instead of 50 filters.
- A replica had 1.7 to 2.5 GB resident with a memory cache of 512 MiB. [Most of the excess was the allocator's](bugs/bug-F003-caches-exceed-resident-bound.md). Each of 3 replicas owns two thirds of the tables.
