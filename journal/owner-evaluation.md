# Evaluating lookups at the owner

## Problem

On `pinebrook` a replica spent 1.2 ms of CPU on a query, against 45 µs when the row group is decoded
in its memory. Each query made 3.6 peer reads, and each of those moved, verified and decoded 25 KB for
about 20 rows. The goal was 200 µs. It is not reached: the changes below halve the cost.

## Design

A *slice* is the result of a request on one extent: the rows of a row group within a key range and
with one of some values, or the ordinals of one value in an index page. The request lists each column
chunk's offset, size and type, so the owner needs no catalog, and the cache treats it as opaque bytes.
Extents are immutable, so (extent, request) is a cache key that needs no invalidation.

A lookup reads slices only once the memory cache is nearly full. Until then it decodes whole row groups
as before, because one miss then serves the 50 accounts of a row group.

## What each change gains

Twelve replicas with 16 MiB of memory and 32 MiB of disk, 600 tables of 60 months (775 MB), and the
`fenceline-bench` mix at 9,000 queries/s, which is 750 for each replica. CPU is that of all replicas,
kernel included, in three runs of 10 s. The machine had a load average of 40 to 70 on 32 cores, so a
difference below 30 µs is not proven; the counts are stable. Each row includes the rows above it.

| Change | CPU per query (µs) | Messages to owners | Evaluations | Slices found locally |
|---|---|---|---|---|
| Whole row groups, the Parquet library's reader | 896, 914, 756 | 2.7 | | |
| Own decoder, and one message for each owner. Also `journal/peer-transport.md` and new manifests, not measured apart | 547, 533, 555 | 1.6–1.9 | | |
| Slices, cached where they are asked for | 474, 449, 480 | 1.5–1.7 | 2.50 | 0.18 |
| A row group from disk does not enter memory | 501, 475, 462 | 1.3–1.6 | 2.42 | 0.24 |
| The owner caches slices too | 483, 459, 452 | 1.3–1.6 | 1.72 | 0.29 |
| Adjacent partitions share an owner | 431, 410, 438 | 1.0–1.2 | 1.74 | 0.29 |
| For comparison: every slice found locally (Zipf exponent 5, one run) | 132 | 0.01 | 0 | 2.75 |

Store requests per query were 0.046–0.050 in every variant, and 0.052–0.071 in the first row, which did
not always sustain the load. With 3 replicas at 4,000 queries/s each, and 0.4 messages per query, the
final design took 209 µs (one run).

Not caching inline manifests, with 6 MiB of memory, lowered the reads of whole extents from a peer from
0.105 to 0.085 per query, and raised the slices found locally from 0.16 to 0.19. CPU did not change.

`scripts/benchmark_lookups.py --tables tiers`, uniform lookups on a busy core, three runs: 31 µs (26–38)
from memory, 164 µs (163–176) from the disk cache, which took 280 µs before, and 172 µs (142–177) when
three in four go to another replica.

## Wrong guesses

- **That moving and decoding row groups was most of the cost.** With a fast decoder, slices gain only
  15%. At 750 queries/s a replica sleeps between messages and runs with cold processor caches: a query
  that needs no peer costs 132 µs here, and 45 µs on a busy core. In the final profile, decoding chunks is
  11%, the kernel 25%, allocation 13% and TLS 8%. No function of ours exceeds 2%.
- **That 32 MiB of slices would answer most lookups.** Popularity is the product of three skewed
  distributions, and each replica sees a twelfth or a fortieth of the queries: 11% of the slices are
  found locally. The owner sees all requests for a slice, and finds 27% of those that reach it.
- **That decoding only the selected rows would save most of the decoding.** It saves 6%, because a page
  must be decompressed whole. What a slice saves is bytes, allocations and the unneeded columns.

## Cached form and row group size

`slice_benchmark`, on rows like those of `fenceline-bench`; one run, and a second differed by up to 30%.
The Parquet library's reader took 80–90 µs for 1,024 rows (`lookup-path.md`).

| Rows in a group, and in a page | Bytes per row, with footer | Decode all (µs) | Slice of 11 columns | Slice of 3 |
|---|---|---|---|---|
| 1,024 | 26.5 | 55 | 52 | 7.4 |
| 512 | 27.9 | 33 | 31 | 5.0 |
| 256 | 30.4 | 22 | 19 | 3.3 |
| 1,024 in pages of 512 | 27.5 | 66 | 37 | 6.8 |
| 1,024 in pages of 256 | 29.1 | 77 | 30 | 9.4 |
| 1,024 at Zstandard level −1 | 33.9 | 49 | 36 | 5.4 |

| Cached form | Bytes per row | One account's rows (µs) |
|---|---|---|
| Parquet | 26 | 52 |
| Decoded columns | 117 | Not measured apart; no copy |
| Slice | 59, and 20 for its cache entry | 1.5 |

Row groups stay at 1,024 rows, and the owner keeps Parquet bytes. The pool's share of the data decides
the store requests, which are scarcer than CPU. 512 rows would save about 13 µs of a query's 420, for 5%
more bytes and twice the manifest entries. Their effect on store requests was not measured. A
random-access form of whole row groups was not built: as large as a slice, it would halve the pool.

## Fewer messages

Twelve monthly totals read twelve blocks, so placement by block saves nothing. One owner for all of a
table's months would take twelve GETs at once from a burst quota of 17 at 200 replicas, and a table with
2,000 daily partitions would fill its owner's disk. So a placement covers one row group position in 4 to
8 adjacent partitions. The group is computed from the partition's bounds: computed from its index, each
drop of the oldest month would have moved a quarter of the table to other owners.

It needs range partitions with integer, date or timestamp bounds, and keys at similar positions in
adjacent partitions. The benchmark has the same accounts in every month, which is the best case; otherwise
the number of messages returns to that without groups. Exchange validation on the primary does not know
the placement, and reads through the default owner.

## From slices of a row group to fragments of a key range

**Problem.** A slice request named one row group, so the asking replica needed its manifest. With partitions
of 130 MB, a manifest has 250 KB, and 120 of them exceed a memory cache of 32 MiB: a 12-month total fetched
and decoded up to 12 manifests to return 12 rows. The owners were chosen by a row group's position, so that
total also took about 4 messages.

| Option | Consequence | Built |
|---|---|---|
| Ask a manifest's owner for the row groups, then their owners for the rows | Two round trips in sequence before any store read, and up to 24 messages | No |
| One owner for each manifest | Stateless, and one round trip. But a manifest covers up to 300 MB, more than the benchmark's whole replica | No |
| A manifest for each block | 53 million entries in the partition maps at 250 TB, about 3 GB on every replica | No |
| **Key ranges from the primary's plan** | One round trip and one message for all partitions. Needs split keys and a planner | Yes |

Only the last was measured; the others were rejected by this arithmetic.

**Decisions.**

- The owner keeps a *section* of each manifest, which is a manifest of the row groups in its range. With whole
  manifests, each of 40 replicas would hold all 30 MB of them on its 128 MiB disk.
- A row group that straddles a boundary is in both sections. It is returned by the range that holds its first
  searched key, which both sides can compute. That needs no clipping of rows and no removal of duplicates.
  `fragment_test.cpp` checks it with random split keys.
- The result is cached for each manifest, not for each request, so an exchange leaves the other months' results valid.
- The fragment carries no initial values. The owner reports the columns that a block lacks, with the block's
  constants, and the asking replica fills them in. So ADD COLUMN does not end evaluation at the owner.
- An owner declines a request of more than 32 row groups beyond one for each manifest, and the lookup then reads
  manifests as before. A fragment has no row limit yet, so a `LIMIT` over a wide key range always does.

A wrong guess: the test of lookups through a peer assumed that either replica would send requests. A small
table now has one owner, so the test runs each lookup on both.
