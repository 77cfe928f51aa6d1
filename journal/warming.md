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
most queries miss anyway, it gains nothing and adds about 10% to the requests. It is on, because a cluster
that meets its latency target is in the first case.

Whole-block reads win only if nothing is evicted. They are off.

## Table versions

In the `archive` profile (aliased), the first lookup in a table took 3.75 GETs and 122 ms at the median:
the version, often map pages, a manifest and a row group. Replicas now load the versions that they own
whenever the pool's members change, which took about 8 s for 9,000 tables on 3 replicas. That lookup then
takes 2.05 GETs and 73–82 ms.
