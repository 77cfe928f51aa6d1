# Partition indexes

## Problem

Release 1 had one index for each block, and a table-level summary that the primary rebuilt in the
background (`index-summary.md`). A lookup by a value that is unrelated to the key probed every block
that the summary did not cover: 52 GETs in a partition of 230 MB, and 204 in one of 927 MB. No summary
was built if the values ascended by partition, and one exchange left a partition uncovered until
five had changed. The target is 3 GETs, 2 of them in sequence, whatever the size and the history.

## Options

Both scopes were [measured](#partition-indexes-against-a-table-index). Of the other options, only the
chosen ones were built.

| Question | Option | Consequence |
|---|---|---|
| Scope | A table-level index, merged from those of the partitions | Lags after an exchange, which was the fault of the summary |
| | One for each manifest | 840 indexes to probe in a partition of 215 GB |
| | **One for each partition, with filters** | Moves with an exchange. 120 partitions give 0.03 false positives |
| Locator | Block and row group | Each row change invalidates the entries of a whole block |
| | An ordinal into a list of row group bounds | The list grows with the partition, and a merge must translate it |
| | One key prefix | Near the end of a row group it is a whole key, so a column with 3 values gets hundreds of entries for each row group |
| | **Two key prefixes** | One entry for each value of a row group. Equal prefixes compress to nothing |
| Without a key | The row's ordinal | A delete shifts all later ones |
| | **Block ID and row group** | A change indexes the blocks that it writes again, as release 1 did |
| Filter | Bloom, 12 bits | 0.3% false positives: over 120 partitions, 5% of the lookups would read two surplus pages |
| | **Elias-Fano, 14 bits** | 0.024%, and searched in place. With 2,000 small partitions that was 0.5 surplus row groups and up to 5 GETs, so a filter of up to 4,096 hashes takes 18 bits, for 0.0015% |

## Decisions

- **A locator states where rows were, and keys do not move.** So a change only adds entries, and a
  stale one costs a row group, never an answer. The one invariant is that every writer of a content
  goes through `IndexWriter`, which discards each index that it does not maintain.
- **A rebuild bounds the degradation.** Deletes leave stale entries, and inserts between rows spread a
  locator over more row groups. Both are counted, and the index is rebuilt once they exceed half of the
  rows. Appends count for nothing, so a load never rebuilds.
- **A small statement leaves the rebuild to the background.** Otherwise one deleted row could cost a read
  of the whole partition. The rebuild holds no lock: a row is either in the content that it read, or in a
  segment written since, so it keeps those segments. If none of the old ones is left, it starts again.
- **A version names its origin.** A migration or a rebuild gave a `REPEATABLE READ` writer 40001 although no
  row had changed. Comparing contents would not do, because a migration rewrites the manifests.
- **The partition map lists the shards.** An index object then has no children, and a lookup needs
  no root above the directory. A partition of 215 GB has about 2,000 shards, or 70 KB, which is about
  the size of its manifest list.
- **Filters are skipped for up to two large segments.** A directory is 8 KB for each 4 MB, and the
  filters are 900 KB. A small cache therefore holds the directories of partitions that bounds select.
- **Small partitions have no object.** Their filter is in the partition map. A million filters would
  not fit there, so `PartitionMap` omits one if the neighbours' bounds are disjoint from its own. The
  writer cannot decide that, because a staging table does not know its future neighbours.
- **A record of format 1 is a valid record of format 2.** The indexes follow a tag, so pages are
  still read in place, and a partition without the tag is one to migrate. The migration has no state.

## Measurements

`tests/cluster/test_partition_index.py` counts a replica's GETs of index extents and row groups, for
random values and without background reads:

| Partitions × rows | First lookup | Each later one |
|---|---|---|
| 120 × 3,100 | 146, of which 120 are directories | 2 |
| 1 × 400,000 | 3 | 2 |
| 8, directly after an exchange of 200,000 rows | 10 | 2 |
| The same after 30 inserts | 3 | 1 to 3 |
| 2,000 × 20, with inline filters | 2 | At most 3 |

One `INSERT ... SELECT` of 8 million rows (135 MB, 30 blocks, 2 million random values), then lookups on
a cold replica and 100 single-row inserts. Two alternating runs of each, on a busy machine:

| | Release 1 | Now |
|---|---|---|
| GETs of each of 12 lookups, with manifests and directories | 10 to 31, mostly 30 | 4 for the first, then 2 or 3 |
| The same for 8 lookups after the inserts | Up to 31 | 5 for the first, then 2 |
| Load, s | 5.2, 4.9 | 5.1, 5.1 |
| The primary's CPU time for the load, s | 7.7, 7.4 | 7.8, 7.5 |
| One insert, ms | 48, 52 | 37, 31 |
| Index size, MB | 9.2 | 17.6, and as much again is uploaded and merged |

At first a load left its geometrically merged segments, at least three large ones. Each lookup then read
their filters, which were cold: 5 GETs, 3 of them in sequence. So a load now ends with a full merge.

## Partition indexes against a table index

`experiments/table_index` builds both from the production shard format, in memory, and counts the extents
that a lookup reads. Metadata is what must be cached for a lookup to take one GET of the index. Times
are from single runs on a busy machine.

| Partitions × entries | Design | Pages, MB | Metadata, MB | Metadata extents, and pages, of a lookup | CPU, µs | An exchange |
|---|---|---|---|---|---|---|
| 120 × 3,100 | Partition | 2.5 | 0.85 | 120, 1.00 | 54 | Nothing |
| | Table | 2.6 | 0.01 | 1, 1.00 | 29 | 2.6 MB, 0.2 s |
| 2,000 × 3,100 | Partition | 42 | 14 | 2,000, 1.03 | 827 | Nothing |
| | Table | 44 | 0.15 | 1, 1.00 | 24 | 44 MB, 2.3 s |
| 120 × 920,000 (full size) | Partition | 764 | 195 | 240, 1.03 | 295 | Nothing |
| | Table | 765 | 2.4 | 1, 1.00 | 35 | 765 MB, 72 s |

The table index is better for lookups: it needs 1% of the metadata, and its first cold lookup takes two GETs
of the index instead of 121 to 2,001. It loses on changes. Every new or exchanged partition rewrites all of it, which
for one new month of 9,000 full-size tables is 6.9 TB, against 57 GB of partition indexes. An exchange
must stay a change of metadata, so partition indexes would still be needed until that merge ends.
They therefore stay. A table index over only the old, stable partitions would combine both.
[Merged segments](merged-index-segments.md) later did that, and removed most of the limits below.

## The order of an upgrade

`tests/faults/check_upgrade.py` upgrades three candidates and two replicas from release 1 under load, and
kills the primary at five steps of the migration. Every row and every answer was right in both orders.

| Order | Refusals by running servers |
|---|---|
| Replicas, standbys, primary | 0 of 5,889 in one run, and 1 of 8,602 in another: a standby with cold directories of 520 partitions exceeded its quota |
| Standbys, primary, replicas | 311 of 13,894: every read of a changed table on a replica of release 1 |

## Limits

- An `UPDATE` adds entries even if the indexed column keeps its value, which is one more small PUT.
  Release 1 kept the block's index object then.
- A merge of up to 2²⁴ entries runs within the statement that causes it. Its cost is
  amortized over the changes before it, but that statement is slow.
- Without a primary key, all rows of a rewritten block count as changed, so rebuilds are frequent.
- A segment ends at 2²⁴ entries. Beyond that, the filters to test grow with the partition.
- With three or more large segments, the target holds only while their filters are cached.
- An entry takes about 9 bytes with its filter, twice as much as in release 1.
- With cold directories, a lookup reads one for each segment of each candidate partition.
- A segment of one shard cannot be divided among the owners of a table's hash intervals.
