# Index summary

## Problem

Indexes belong to blocks, so that `EXCHANGE PARTITION` moves them for free. Only each partition's
minimum and maximum pruned a lookup by an indexed column. With values that are unrelated to the
partition, such as UUIDs, a lookup read a manifest and an index page, or a row group, of every
partition, whether or not a row matched. Over 120 months that exhausted the store's request limit.

## Options

Only the last was built and measured.

| Option | Consequence |
|---|---|
| A Bloom filter for each partition, in the partition map | About 10 bits for each value in an object that every replica holds. At 1% false positives, 2,000 partitions still give 20 probes |
| A global index that each commit maintains | An exchange would cost as much as the partition is large |
| A table-level hash index that is allowed to lag | Commits do nothing for it; a lookup probes what changed since it was built |

## Decisions

- **It states only facts about immutable objects.** A block is identified by its object ID and the
  column's position in the file, and a partition's content by its manifest's checksum. No change
  has to invalidate anything. The object ID alone is not enough: a block can leave by an exchange
  and return with other column mappings. For the same reason, a block that does not store the
  column is never covered: its constant is in the manifest.
- **Two levels of coverage.** The manifest's checksum excludes a partition without a request. After
  an insert it no longer matches, but the partition's other blocks are still covered.
- **Segments.** One hash table needs either memory for all entries or several passes over the
  table. A segment ends at 2²³ entries (about 200 MB while it is encoded), and a lookup reads one
  page of each. A renewal keeps each segment that is at least half live and either full or 4 times
  as large as the rows to be read, so 5 changed partitions of 2,000 cost 5 reads.
- **The pages are those of a block's index**, with a block's ordinal in place of a row group's. They
  take 5 bytes for each distinct value of each block.
- **Only where ranges overlap.** An index on ascending values gets no summary, and costs no request.

The first version failed `REPEATABLE READ` writers with 40001 after a summary's commit, because the
check compared version objects. It now compares them without their summaries.

## Measurements

`fenceline-bench --profile small --months 120 --random-invoice-numbers`: 90 tables, 231 MB, 3
replicas with 5 MiB of memory and 20 MiB of disk, 1,000 queries/s, the `s3` store profile. Both
versions ran at the same time on one busy machine, three times each on their loaded data, starting
20 s after the load. No answer was wrong. The figures cover the job and the 10 s after it.

| | Without summaries | With |
|---|---|---|
| Lookup p99, ms | 5,708, 8,427, 7,995 | 75, 74, 70 |
| Store requests per query | 2.91, 2.77, 2.81, at the store's limit | 0.16, 0.17, 0.16 |
| Refused of about 40,000 queries | 504, 1,177, 1,252 | 0, 0, 0 |
| 600 changes, s | 6.8, 6.9, 6.7 | 6.6, 7.1, 6.6 |

`tests/cluster/test_index_summary.py` counts a cold lookup over 120 and 2,000 partitions: at most 5
requests with a match, and 1 without one once the summary's root is cached.

## Limits

- The primary builds one table at a time and reads each block once, with quota that lookups leave
  unused. Until then, and for up to `--index-summary-interval` after a bulk change, lookups probe
  every uncovered partition. The build was not measured at Pinebrook's size.
- A table with more than 2²³ distinct values costs one page for each segment.
- A lookup still examines each candidate partition in memory.
