# Block slices

A corrected row uploaded 4.4 MB: a copy of its block with one new row group, and the manifest. The new
file also invalidated every cached row group of the block. The target is 128 KB, with all objects counted.

## Where the slices are listed

| Option | Consequence |
|---|---|
| One manifest entry for each slice (not built) | An object ID no longer identifies an entry's rows, which five users assume. A file can end up in two manifests, so that neither knows when it is garbage. Whole-file readers read it once for each slice |
| One entry for each block, whose row groups name their files (chosen) | Each file has one parent. Each change writes a new file, whose ID identifies the block. A deletion of whole row groups must copy one other row group for that |

## Users of blocks

| User | Finding |
|---|---|
| Lookups, scans, caches, the owners' partial aggregates | They use extents, which name their file. `find_in_written_block` would have returned bytes of the wrong file |
| Cached partial aggregates | The key had only offsets, and each file has a row group at offset 4. It now has the file too |
| `COPY TO`, merges, index builds | They read the whole file. Now `read_block_files`; an assertion catches a caller that reads one file |
| Locators without a key, indexes of format 1, backfills | They name the newest file, so a patched block is a new block to them, as before |
| Summaries, `EXCHANGE PARTITION` | One for the block. Only a block with the definition's columns is patched, so its files have the same columns |
| The fill | One piece for each file and range. It spans gaps, so it usually stays as it is. If its first or last row group goes, the shorter piece is copied from the replica's own disk. A full disk evicts the old piece first, and then asks a peer or the store |
| Sizes | Partitions count whole files, as the bucket and the pieces do. Fill ratios count live bytes |
| Announcements | A rewrite was recognized by a discarded block. A patch now reports itself |
| Garbage, `diff_versions`, `verify` | All files are children of the manifest. `reincarnate` counts intact rows by file |
| Other Parquet readers | Each file is valid, but can have replaced rows. No document promised otherwise. Erasure must rewrite sliced files |

## The rule that bounds fragmentation

Row groups written for each uniformly random correction of a block with 200, from
`experiments/block_slices/simulate_rules.py`. Each rule also copies a file once half of it is dead.

| At the file limit, copy | 8 files | 16 | 32 | 64 |
|---|---|---|---|---|
| Everything | 25.5 | 13.0 | 6.7 | 3.6 |
| The smallest file | 24.7 | 12.3 | 6.2 | 3.1 |
| The smallest, and each next one up to the size so far (chosen) | 4.5 | **4.0** | 3.6 | 3.3 |

The estimate beforehand was 2.7, which was too low. The writer measures 3.5 in the first 500 corrections
of a block with 128 row groups.

A manifest of 10 blocks had about 60 KB, so a full one alone would exceed the target. Manifests with a sliced
block are therefore halved down to 24 KiB. Below, that is the step from 80 KB for the first correction to 36 KB.

## Measurements

One partition of 2 million invoice lines, with 39 MB in 10 blocks and one secondary index. Each transaction
updates one uniformly random row, which is the worst case for copying. One server without caches, on the emulator
without latency; one run. The bytes are all uploads, with the log and the lease.

| Corrections | Mean upload | Median | p99 | Above 128 KB |
|---|---|---|---|---|
| Release 2, 1–30 | 4,364 KB | 4,364 KB | 4,370 KB | 100% |
| 1–100 | 41 KB | 36 KB | 334 KB | 1% |
| 101–1,000 | 76 KB | 45 KB | 899 KB | 7% |
| 1,001–5,000 | 110 KB | 48 KB | 2,211 KB | 8% |

| After | Stored | Cold scan: bytes, GETs | Its time, three runs on a busy machine | Cold lookup: bytes, GETs |
|---|---|---|---|---|
| 0 | 39 MB | 38 MB, 11 | 136–255 ms | 79 KB, 2 |
| 100 | 41 MB | 40 MB, 98 | 137–155 ms | 36 KB, 2 |
| 1,000 | 57 MB | 55 MB, 102 | 114–202 ms | 36 KB, 2 |
| 5,000 | 52 MB | 51 MB, 106 | 168–217 ms | 36 KB, 2 |

## What remains

- The target holds on average, not for each commit. Compaction in the background can take over the copies, and
  remove the tenfold requests of a cold scan or fill.
- An indexed table without a primary key still reads and indexes the whole patched block.
- A statement rewrites all manifests between its first and last row.
- Each change rewrites its page of the partition map, which has up to 128 KiB in a table with many partitions.
