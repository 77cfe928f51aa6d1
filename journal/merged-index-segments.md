# Merged index segments

## Problem

A lookup by a random invoice number read a directory and a filter of every segment of every partition. A
segment ends at 2²⁴ entries, so 120 months of 215 GB took 11,760 extents, 135 MB and 77 ms of CPU time. The target
is 32 extents and 0.5 ms, and at most twice the cost of months of 224 MB. Two further faults appeared in the design:

- That table has 2³⁶·⁵ entries, and a segment stored 36 bits of a hash. Each lookup would have read 1.4 wrong row groups.
- Each correction replaced its partition's smallest segment. Every owner of a hash interval then had to read that
  object before its next lookup in the table.

## Options

Only the chosen options were built. The other figures are calculated.

| Question | Option | Consequence |
|---|---|---|
| Structure | One segment for each partition | 240 extents at any size, and a merge of 800 million entries within a statement |
| | A table-level filter that names the segment | 2.4 bytes for each entry beside the segments' pages, and two more reads in sequence |
| | One table index | 500 GB written for each new month |
| | **Two merged segments, of the old and of the recent months** | 4 extents. The partitions' own segments need no cache space |
| What it covers | A partition's content | One correction uncovers 48 segments |
| | **Segments, by ID** | A correction adds a segment, and leaves the others covered |
| Its shard list | In the table version | 7 MB in each commit of the largest table |
| | Loaded with the version | A damaged index would stop lookups by key |
| | **An object of its own, loaded by the first index lookup** | One more read for each replica and merge |
| Filters | Kept in merged segments | A filter has 14 KB and a page 5 KB, and most lookups match, so it would only add a read |
| Frequent values | Copy all entries | A column with three values gives pages of 300 million entries |
| | Widen the locators | A value in 1,000 scattered rows would scan the month |
| | **8 entries, and then a reference to the source** | A second probe, for lookups that read over 8 row groups anyway |
| Page | Locators in key order, with Zstandard | 29 to 35 µs for a search ([earlier](partition-index.md)) |
| | **Bit-packed, in hash order** | 1 µs. Each byte position has its own width, so common prefixes and composite keys cost nothing |

A cold lookup reads one page of each large segment, so the policy keeps two of them, not a logarithmic number. It pays
with writes: 10.9 entries for each loaded one with months of 224 MB, and 11.5 with 215 GB, in the ten years that
`merge_policy_test.cpp` models. That is about a quarter of the bytes of the rows. A merge takes only inputs of up to 16 times
its new entries, so corrections never rewrite a large segment.

## Measurements

All are from a 32-core machine with a load average of 35 to 70, so times vary by a third.

**At full size, aliased.** One table of the `archive` profile, one replica with 64 MiB of memory, and 2,000 distinct
values, one at a time. Before each round the replica restarted, so the extents came from its disk cache. The sizes alternated.

| 120 months of | 224 MB | 215 GB | 215 GB before |
|---|---|---|---|
| Extents, absent value | 4 | 4 | 11,760 |
| CPU µs, absent value | 123, 173, 109 | 146, 163, 178 | 77,000 |
| Extents, 10 rows | 5 | 5 | |
| CPU µs, 10 rows | 410, 489, 398 | 488, 540, 509 | |
| GETs with cached manifests, but no resident index | 2.0 to 3.2 | 4.1 to 4.9 | |

That missed the target of 3 GETs at 215 GB: the table has 300,000 directories, so lookups never warm them. See [Slots](#slots).

**On the data of `month-end`.** One table of 24 million rows in 120 months, on 3 replicas with 32 MiB of memory.
`experiments/table_index/measure_lookups.py` alternates between two clusters. The newer one also had
[key counts](key-counts.md), which absent values do not use.

| | Release 2 | Merged |
|---|---|---|
| Index extents of a lookup | 218 | 2 |
| CPU µs of all replicas, absent value | 775, 827, 663 | 131, 307, 167 |
| The same for an invoice of the last 12 months | 2,328, 1,282, 1,720, 1,578 | 953, 751, 774, 731 |
| Index bytes that lookups need, MB | 27.7 | 14.4, or 6.0 for each entry |
| Index bytes in the bucket, MB | 27.7 | 46.3 |

**Each change by itself,** in memory, from `table_index_experiment`. The new page takes a search of 120 large segments from
295 µs (with 920,000 entries each) to 41 µs (with 50,000 each), and merging then takes it to 1 µs. The inline page takes 100
inserts of one row from 100 index objects to 1.

## Slots

| Option for the directories | Consequence |
|---|---|
| Keep all resident | 17 GB and 2 million requests before the first cold lookup is cheap, and again after each merge |
| Store them in the shard list | 2.4 GB for each replica that reads the largest table |
| **Pages of one size, which need none** | Padding, and no stored checksum for a page |

Only the third was built. The cache verifies an extent against a number that it knows beforehand. A slot therefore ends with its checksum XOR a number that
follows from the directory's checksum and its position. The directory has a checksum of all pages, so a slot of another position
or of other content fails, on every tier.

The merged segments of the `archive` profile now take 9.0 TB. Poisson counts of 512 to 1,024 entries give 10 to 14% of padding (calculated). A resident index
gains nothing for that, so segments below 128 shards, whose directories lookups do keep cached, have no slots.

A cached merged segment keeps its shard list packed, with an offset for every eighth shard: about 28 bytes for each instead of 88.

## Other changes

- A locator was the shortest key prefix within its row group. With an integer as the first key column, that often lacked only
  the last byte, and so spanned 256 values. The page has room for that byte anyway, so the locator now names the value.
- A merge ran only while no partition needed a step, so the build of another index would have left a new month unmerged for 15 hours. They now alternate.
- A lookup decoded a partition's whole manifest list. A page now keeps the offsets of long lists, and bisects them.
- A map page counted twice in the catalog cache. Counting it only in its version was rejected: a replica releases the old
  version before it loads the new one, and would then read all pages again. So a cached version can pin evicted pages.

## Limits

- A merge runs on one thread, at about 3 million entries a second. After an exchange of 215 GB, lookups search 48 more
  segments for about 5 minutes, and one more for another 45. More threads would delay the writers that share their pool, and
  250 TB with 90 GB of new rows an hour need a third of a core on average.
- A staging table's merged segment stays behind in an exchange. Moving it would help only if the exchange follows the load by over 5 minutes.
- A partition's own segments grew by 16%, through their longer hashes.
- The plan counts merged segments towards the table's last partition with rows, not by their own reads.
