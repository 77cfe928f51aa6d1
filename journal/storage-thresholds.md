# Thresholds of the storage layer

[The storage format](../docs/internals/storage-format.md) describes the objects. This file records when they are split, merged and rebuilt, as of commit `1a8d3a3`.
[Block slices](block-slices.md), [compaction](block-compaction.md), [partition indexes](partition-index.md) and [merged segments](merged-index-segments.md) have the measurements.

## Table versions

A `TableVersion` holds the table's ID, the `TableDefinition` (columns, primary key, partitioning, indexes, constraints, comments, owner and
grants), the partition map and the references to its [merged segments](#merged-segments). A map of up to 160 partitions and 128 KiB is stored inline. A larger one
is a list of references to pages, and a change writes only the pages that it touches. A version that only
migrates or rebuilds indexes names, as its `origin`, the oldest version with the same rows.

A `ForeignKeyDefinition` is stored only in the referencing table, with the IDs of the referenced table and its columns. That
table's writers find it through the dependencies in the log entries.

With `has_partition_tables`, each partition whose name begins with that of the table is a relation. `listed_partition_tables`
names any others, which the table's log entry lists with its indexes.

A sequence is a table without rows whose definition has a `SequenceDefinition`. Its `counter_id` is the key of a row
`(counter_id, value, is_called)` in the hidden table `fenceline.sequence_counters`, which holds the end of the reserved range.
Without that row, the next value is `first_value`. Rows of dropped sequences stay, so that a restored one continues.

A view is a table without rows whose definition has a `ViewDefinition`: its query, in which `$n` stands for a `ViewSource`, the query's own
column names, `security_invoker`, and the types that it names. A source has a table's ID and alias, its columns at the view's creation, those that
are read, and the primary key if `GROUP BY` needs it. An index lists its `INCLUDE` columns only in the definition.

An enum type or a domain is a table without columns whose definition has a `user_type`. Each column of that type has a copy in
`enum_type` or `domain`, so a former version is readable by itself. A generated column has a `generation_expression`, in which `$n` stands
for the nth of `generation_column_ids`. `has_default_partition` tells a plan that the partitions are not in the order of their values.

## History

| Message | Holds |
|---|---|
| `HistoryCommit` | A commit's LSN, time and description, the entries that it replaced, and the objects that it unlinked |
| `CommitDescription` | The rows of `fenceline.history`, and each transfer of objects between tables: an exchange, or a restore with its source's LSN |
| `HistorySegment` | 512 commits or 256 KiB of them, and at most about 1 MiB. It adopts the 32 preceding roots as children if they have equal height |
| `HistoryCatalog` | Every table's entry after a segment's last commit. Undoing that segment's commits gives any earlier position in it |
| `HistoryState` | Part of a snapshot: the horizon, the released position, the commits after the last segment, the unreleased restores, and the `HistoryIndex` |
| `HistoryIndex` | The root segments, the clock with its readings, the sharing groups, the transfer groups and the unreleased purges |

## Manifests and blocks

Defined in `src/block_storage/manifest.proto`. A manifest lists up to 64 adjacent blocks of one
partition in primary key order. Their key ranges do not overlap. A lookup reads only the manifest
whose key range matches, and a row change replaces only those that it touches,
each together with a neighbour of less than 4 KiB. A manifest with a [sliced](../docs/internals/storage-format.md#slices) block is halved until
it has one block, or at most 24 KiB or the size of the partition's manifest list.
A reference with epoch 0 stands for the manifest's own transaction. For each block a manifest holds:

| Field | Content |
|---|---|
| `object` | The block's newest file. Each change writes one, so its ID identifies the block's rows |
| `sliced_files`, `slices_size` | Since format 3: the earlier files that hold some of its row groups, and the size of those row groups |
| `column_ids` | The table column of each Parquet column, or 0 for none. `EXCHANGE PARTITION` rewrites this mapping, never the block |
| `constants` | The value of a column that the file lacks, where it is not the column's initial value |
| `summaries` | Bounds of the key columns and indexed columns, unless one exceeds 64 bytes. They may still include deleted values |
| `row_groups` | File, offset, column chunk sizes, checksum, row count, first and last key, [key counts](../docs/internals/encodings.md#key-counts), and bounds of indexed columns. More than 16 are one Zstandard frame, which is decoded only when the block is read |
| `decoded_size` | The approximate memory size of the rows |

A block of compressible rows ends earlier, at about 48 MiB of decoded values or 524,288 rows. A change
to a partition merges neighbouring blocks that together fill at most half a block. A change to few rows
replaces only their row groups, so a row group can have fewer than 1,024 rows.
Once a block has four times the row groups that its rows need, its next change merges them.

The file of a small change also takes copies of slices in these cases:

| Condition | Copied | Resulting bound |
|---|---|---|
| The slices of a file are less than half of its size | All of them | Files take at most twice the size of their rows |
| The block would have more than 16 files | Those of the smallest file, and of each next one that is no larger than the new file so far | A cold scan reads at most 16 files for a block |
| The block has at most 32 KiB | All | Such a block is one file |

The first change of a block after `ADD COLUMN` or `DROP COLUMN` rewrites all of it.

Once a partition has had no change for three times `--migration-interval`, the primary merges the files of each sliced
block. It merges all if that copies at most 128 KiB for each removed file plus four times the replaced bytes, and otherwise
the smallest three or more that 128 KiB each allow. It skips indexed tables without a primary key.
`fenceline_compacted_partitions_total` counts the finished partitions.

## Indexes

An ordered partition of up to 16,384 rows, 2 MiB and 4,096 entries has no segment, and so no index
object. It has a filter instead, unless its bounds are disjoint from those of its neighbours.

A change that inserts rows adds their entries to the inline page, or a segment once that is full. The newest segments are merged so that their sizes fall
geometrically, up to 2²⁴ entries. A statement that inserts most of a partition's rows ends by
merging all segments that this limit allows, unless the index is ordered.

Once the changed rows exceed half of the partition's rows, the index is rebuilt without its stale
entries. The statement does that if there are at most 16,384 rows, or if it changes an eighth of the
rows and buffers at most 2²¹ entries for all indexes. Otherwise the primary does it in the background.

A lookup skips an ordered index if the bounds leave at most two partitions. Otherwise it searches the
inline pages, the merged segments, and the segments that those do not cover. Of each segment it reads one
shard's directory, then the filter, then one page. With at most two large segments, it skips the filters.

## Merged segments

| Rule | Value |
|---|---|
| A merge starts when a lookup would search more than | 2 segments of at least 8,192 entries (8 without partitions), or 8 smaller ones |
| It takes the smallest segments, and each next one while that has at most | 16 times their entries; 8 times once few enough would remain |
| A merged segment is also written again when | A quarter of its entries have left the table, or the table has outgrown its hash bits |
| Hash bits | 10 more than are needed to number the table's entries; at least 36 |
| Entries for one hash and source | 8, and then one with empty keys, which makes the lookup search the source |
| One step, which is a commit like that of a [build](#background-builds) | 128 shards. Lookups ignore an unfinished merge |

A table of 120 months thus has one merged segment for the old months, and one for the recent ones. If
bounds select the partition, as with ascending values, only partitions with more than two large segments are merged.
A merged segment keeps the hashes and key prefixes of dropped rows until it is written again. `DROP INDEX` releases it.
`fenceline_index_merge_steps_total` counts the steps, which alternate with those of another index's build.

## Background builds

The primary builds each missing or degraded index, beginning with a table's last partition. A first
commit adds an empty, unfinished index to the partition. Writers extend it like any other, and queries
ignore it. Each further step reads up to about 256 blocks before the index's end position, writes their
entries, adds the column's bounds to their manifests, and moves the position back. A position is a key, or
without a primary key a big-endian row ordinal. The last step replaces the old index, if there is one. A
partition of up to 16,384 rows and 2 MiB is built in one step.

A step reads with the quota of background work, and delays the table's other commits only to change manifests and
propose its own. That commit takes an LSN, keeps the definition version, and fails no
`REPEATABLE READ` transaction. An exchange gives an unfinished index a new ID, so that the step in
progress is repeated. `fenceline_migrated_partitions_total` counts the finished partitions.

## Format 1

Both describe only immutable objects, so a later change hides no row from a lookup. A lookup reads one
page of each segment of the summary, one page for each block that the summary does not exclude, and the
matching row groups. Replicas cache these pages on demand.

A row change builds the indexes of a partition with up to 16,384 rows and 2 MiB. In a larger one, the
blocks that it writes have no index until the migration, and a lookup prunes them only by their bounds.

The primary migrates each table with secondary indexes by a [background build](#background-builds). A
partition that takes several steps is read twice, because its block indexes serve lookups until the
first build ends, and the second releases them.
