# General statements that wait

## Problem

A scan was a DuckDB table function that blocked its thread for each read, 16 row groups at a time.
With 8 threads, 200 concurrent cold statements took 1 s on the `s3` profile, although each needs one
request. A statement that returns rows in scan order runs on one thread, so it had only 16 requests
in flight.

## Options

- **Return `BLOCKED` from an in-out table function.** DuckDB 1.4.3 records the task in a state that
  the function cannot reach, so nothing could resume it. Not built.
- **More threads.** Each waiting statement still costs a thread, and a scan gains no parallelism.
- **A source operator of our own** (chosen). DuckDB plans the table function as before, and an
  optimizer extension then replaces it. An operator receives the handle that resumes its task.

## Decisions

- **Reads start on the scanning thread** (`eager_task.h`). A morsel that is in memory is complete
  without a thread switch. Only a read that waits continues on the `query-read` threads.
- **Those threads are a pool of their own.** DuckDB busy-waits inside a recursive query, so enough
  of them would otherwise occupy every thread that could complete their reads.
- **Read-ahead doubles with each wait**, up to 8 morsels, so a `LIMIT` wastes few requests. It stops
  growing while half of the memory budget is in use.
- **The statement is a coroutine** that runs DuckDB's tasks in slices of 2 ms. DuckDB does not signal
  that its own threads have finished, so an idle statement polls, at intervals of up to 10 ms.
  [Small queries](small-queries.md) replaced those threads and the polling.
- **The next rows are computed while the previous ones are sent**, about 512 KiB at a time.

## Results

Three runs each on a machine at load average 23 to 40, with `--compute-threads 4`. The first two rows
use the `s3` profile and did not alternate; the others did, with 2.4 million cached rows.

| Seconds | Before | After |
|---|---|---|
| 200 concurrent statements, one cold row group each | 0.91–1.07 | 0.21–0.21 |
| One cold filter over 8 partitions, 160,000 rows | 0.81–1.14 | 0.27–0.45 |
| `COPY (query) TO` (PostgreSQL: 2.4–2.5) | 1.6–1.9 | 1.05–1.36 |
| `SELECT` of all rows into libpq, two runs (PostgreSQL: 3.7–4.2) | 3.9–4.3 | 3.0–3.3 |

The last two rows include the row encoding of [the lookup path](lookup-path.md). Cached reports did not
change beyond the noise.

## Not done

- Planning, and the scans inside a recursive query, still occupy a thread.
- An ordered result is produced by one thread, and a `SELECT` is encoded by its I/O thread. Batch
  indexes would let DuckDB scan in parallel.
- The effect of reports on the lookups' p99 could not be resolved on the busy machine: the p99 without
  reports varied from 1.5 to 5.4 ms. If a quiet machine shows a ratio above 1.5, try a short scheduler
  slice for the I/O threads (`sched_setattr`). `SCHED_IDLE` for reports would starve them on a busy host.

## Lookups beside reports

Niceness gives a report a tenth of a contended core, but the scheduler still lets it finish its time
slice, so a lookup that wakes waits for milliseconds. We changed the threads of one running server, five
times in turn, on one core of a machine with other load. The figures are the lookups' p99 beside
reports, which varied much less than their p99 alone.

| Design | p99 (ms) | Decision |
|---|---|---|
| Reports at niceness 10 | 6.5–6.7 | Kept |
| And a time slice of 100 µs for the other threads | 4.2–4.8 | Chosen. It changes no thread's share of the CPU |
| Reports under `SCHED_IDLE` | 2.0–4.2 | Rejected. A report then gets 0.3% of a contended core, also while it holds a cache mutex that lookups need |
