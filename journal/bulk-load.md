# Loading staging tables

## Problem

The full-size job needs 8.6 million rows/s. The targets are 2 million for one stream and 10 million on
32 cores, indexes included. Release 1 alternated between phases: it parsed until it had 512 MB of rows,
and then sorted, encoded and uploaded them while the connection waited. `import` converted CSV on one thread.

## Roofline

A billing line has 11 columns and 122 bytes of text. These are estimates.

| Stage | Least time for a row | Limit |
|---|---|---|
| Parsing, 11 fields at 15 ns | 165 ns | |
| Keys, summaries and index entries | 50 ns | |
| Delta coding, and Zstandard at 500 MB/s | 150 ns | |
| XXH3 and SHA-256 of the block | 25 ns | |
| All on 32 cores | 390 ns | 80 million rows/s |
| One socket at 1 GB/s | 120 ns | 8 million rows/s |

## Changes

The first profile was taken on a busy virtual machine, in ns for each row. Apart from the last column,
no change was timed by itself.

| Cost | Before | Change | After |
|---|---|---|---|
| Page faults of the growing buffer, mostly on the I/O thread | 1,200 | Chunks of about 20 MB, allocated once | 160 to 590 |
| `ZSTD_createCCtx`, which the Parquet library calls for each column of 1,024 rows | 160 | One context for each thread | 0 |
| The library's delta encoder and its input arrays | 115 | `chunk_encoder.cpp` | About 50 |
| Dates and timestamps | 215 | A path for ISO text | 65 |

- **`PartitionLoader`** encodes chunks while the next ones arrive, and writes manifests and indexes once.
  Its background tasks only compute, on data that they own, so a failed statement need not await them.
- **A chunk is a whole number of blocks**, estimated from one row group. A fixed size would leave blocks
  as little as 56% full.
- **The order is checked before a chunk is written.** If it breaks, or a row belongs to another
  partition, the load ends and the general path takes the rest. That can rewrite what was loaded, where
  release 1 sorted up to 512 MB in memory first.
- **Unsorted rows** are sorted in parallel runs of 16 MB, which stay in memory up to 512 MB.
- **`import`** converts up to eight batches of CSV at a time. The notation of numbers and dates is
  sequential state, so a batch is converted again if an earlier one has changed it.

## Results

`tests/benchmarks/load_benchmark.py` with the `s3` profile, on an idle machine of 32 cores that also
runs the store and the clients. Million rows/s: the median and range of three alternating runs.

| Input | Release 1 | Now | Server CPU for a row, ns |
|---|---|---|---|
| Text, sorted, 4 million rows | 1.94 (1.62–2.01) | 2.92 (2.61–2.93) | 2,077 → 1,203 |
| CSV | 1.93 (1.22–2.00) | 3.01 (2.82–3.07) | 2,055 → 1,140 |
| Binary | 1.86 (1.49–2.09) | 2.36 (2.29–2.47) | 1,782 → 982 |
| Text, 12 million rows | 2.35 (2.23–2.47) | 2.84 (2.73–3.15) | 2,078 → 1,248 |
| Text, 100,000 rows | 0.29 (0.22–0.29) | 0.29 (0.27–0.30) | 1,800 → 1,400 |
| Text, shuffled, 4 million rows | 0.77 (0.76–0.78) | 1.29 (1.24–1.38) | 2,817 → 1,900 |
| The same, 12 million | 0.99 (0.96–1.05) | 1.14 (1.07–1.33) | 3,413 → 2,648 |
| `import` of CSV | 0.41 (0.40–0.44) | 1.51 (1.49–1.52) | 1,597 → 1,008 |
| `import` of Parquet | 1.01 (0.87–1.01) | 1.22 (1.11–1.24) | 1,482 → 975 |
| 16 streams, sorted | 9.11 (7.30–9.65) | 13.99 (13.24–15.65) | 2,698 → 1,640 |
| 16 streams, shuffled | 4.96 (4.42–5.95) | 6.34 (6.18–6.40) | 4,285 → 3,378 |

Sorted COPY meets both targets. Shuffled input and `import` miss them. A small load waits for its PUTs.

## Wrong guesses

- On the busy machine, release 1's path took 0.75 million rows/s and the pipeline 1.9. On an idle one the
  gain is 1.2 to 1.5: page faults and contention had inflated the phases.
- Pending uploads first kept their normal memory priority. Concurrent loads then filled their user's
  share, and a COPY message was refused. Beyond 6 MiB they now take optional memory.

## What remains

- One stream takes about 360 MB/s in text and binary alike, so the limit is in the input path. Reading the
  socket and copying a parsed chunk into the buffer take turns. The copy runs on the compute pool, to keep
  it from delaying lookups, so on a saturated machine each chunk also waits for a thread of niceness 10.
- Shuffled rows are merged by one thread, after the input has ended. The loader could sort each key
  range instead, if the block size were estimated from a sorted sample.
- `import` decodes Parquet on one thread.
- Twelve loads in 951 MiB hold 384 MiB of grants, which their row buffers cannot use beyond 4 MB. They then
  append in small pieces: 20 million rows left 340 MB of garbage beside 590 MB of data, and 10 MB in release 1.
- Parsing is still about half of the CPU time, at three times its roofline.
