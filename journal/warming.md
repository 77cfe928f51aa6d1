# Warming, and whole-block reads

## The problem

An exchange replaces a popular partition with row groups that no cache holds, so their first lookups all
wait for the store. And a ranged GET brings 30 KB for the same request that could bring 4 MB.

## What was built

- **Warming** (`--warm-cache`). When an intent arrives, each replica reads the row groups that it owns
  of the incoming partitions, with unused quota.
- **Whole-block reads** (`--fetch-whole-blocks`). A block has one owner. On a miss it reads the file,
  finds the row groups in the Parquet footer, and writes all of them to its disk cache.

## Measurements

The `small` profile on 3 replicas, with `--warm-up 20`. The three variants ran side by side on a busy
32-core machine, with three seeds; the cells are ranges. Whole-block reads ran without warming. These runs
precede the grouping of adjacent partitions and the disk tier's admission on the second miss. The job
changes far more of this profile's data than of `pinebrook`'s, so the effects there are smaller.

| Pool's share of the data | Variant | Requests per query: warm-up | steady | job and after | p99 in the job (ms) |
|---|---|---|---|---|---|
| All (128 MiB each) | Neither | 0.26 | 0.04 | 0.13 | 70–75 |
| | Warming | 0.26 | 0.04 | 0.16 | 49–52 |
| | Whole blocks | 0.11–0.12 | 0.015 | 0.08 | 51–64 |
| 29% (20 MiB each) | Neither | 0.71–0.75 | 0.60–0.64 | 0.70–0.73 | 110–112 |
| | Warming | 0.72–0.74 | 0.60–0.64 | 0.76–0.79 | 112–115 |
| | Whole blocks | 1.01–1.05 | 0.96–1.00 | 0.97–1.03 | 136–152 |

Where misses are rare, warming removes the spike: the p99 in the job equals the 47–49 ms before it. Where
most queries miss anyway, this first version gained nothing and added about 10% to the requests. The next
section has the cause.

Whole-block reads win only if nothing is evicted. They are off.

## Warming into a full cache

The comparison with the baseline showed 1.01 store requests per query during the job, against 0.80.
The emulator's counts by object class put the whole difference in the replicas' reads of row groups:
0.92 per query with warming and 0.64 without, at the same p99.

Warming and the second-miss admission were built apart, and canceled each other. A warmed row group was
its own first miss, so the full disk rejected it. It left the memory cache's probation queue within a
fraction of a second, and its first lookup read it again. Meanwhile the replaced row groups kept their use
counts, and with them their disk space for up to three more evictions.

These runs have the 5 replicas and 790 MB of that comparison, on 8-core virtual machines. The p99 varies by
3 ms between runs and machines; the counts are stable.

| Variant | Runs | Requests per query: job | job and after | p99, job and after (ms) |
|---|---|---|---|---|
| Before | 4 | 1.00–1.04 | 0.68–0.70 | 97–99 |
| No warming | 1 | 0.76 | 0.60 | 97 |
| **All four changes** | 7 | 0.57–0.64 | 0.47–0.49 | 90–97 |
| Without admitting warmed row groups at once | 1 | 0.68 | 0.51 | 103 |
| Without demoting the replaced ones | 1 | 0.69 | 0.55 | 94 |
| Without ranges: one request for each row group | 1 | 0.72 | 0.52 | 92 |
| Without selection: every incoming partition is warmed | 3 | 0.66–0.71 | 0.51–0.53 | 95–97 |
| Rejected: an added partition is warmed if the preceding one is cached | 3 | 0.67–0.70 | 0.52–0.54 | 94–99 |

Selection needs no statistics, because a placement does not depend on a partition's content: the owner
of a new row group is the owner of the one that it replaces, and its cache shows whether that is popular.
The benchmark never queries a month that its own run has added, which favors selection and counts against
the last row. An application that moves all its traffic to a new partition at once gets the misses that
it would get without warming.

| Other set-ups: before, then after | Requests per query, job and after | p99, job and after (ms) |
|---|---|---|
| `small`, three alternating runs | 0.67–0.69, 0.55–0.59 | 98–101, 95–98 |
| A tenth of `pinebrook`, three runs in sequence on different machines | 0.064–0.067, 0.060–0.064 | 48–52, 50–52 |
| The same, during the job only | 0.17–0.18, 0.13–0.14 | 53–59, 52–57 |
| With `--popularity-period 10` and 30 s after the job, two runs | 0.077–0.078, 0.072–0.074 | 52–54, 52 |
| With UUID keys and random invoice numbers, likewise | 0.091–0.096, 0.087–0.090 | 58–61, 59–62 |

In the last row, the p99 during the job alone rose from 64–66 to 67–69 ms. Probably that is because every
invoice lookup probes an added partition until a summary covers it, and a full cache no longer warms it.

## One transaction of 600 changes

The reports of the three `pinebrook` runs show two causes of their p99 of 88–214 ms. The commit took 101 to
186 ms to become visible, and one query in ten waits for that: all its table versions went to 41 followers
with the intent. And the second after it had 3,350 to 3,930 store requests, more than the quota, because
warming and lookups both read the same row groups. Warming also ignored all but 256 of the changed tables.

The changes above and [the earlier stream](main-job.md#visibility) address all three. [The audit](audit.md#the-main-job)
has the later run on 40 machines. With a tenth of the data on 4 replicas at 4,500 queries/s, in eight runs each, the 2 s
after the commit went from 0.080–0.132 to 0.048–0.080 requests per query, and from a p99 of 55–77 ms
(median 59) to 50–63 ms (median 52).

## Table versions

In the `archive` profile (aliased), the first lookup in a table took 3.75 GETs and 122 ms at the median:
the version, often map pages, a manifest and a row group. Replicas now load the versions that they own
whenever the pool's members change, which took about 8 s for 9,000 tables on 3 replicas. That lookup then
takes 2.05 GETs and 73–82 ms.
