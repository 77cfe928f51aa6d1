# Small queries on the general path

## Problem

Sixteen queries of a billing application (`scripts/small_queries.py`) showed two faults. Six of them
read the whole table for ten rows or one number. The others took 1.2 to 3 ms, where PostgreSQL takes 0.2 to 0.5.

## Reading less

GET requests from a cold cache, single runs. The counts with a limit vary by a few with timing.

| Query | 24 partitions | After | 2,000 partitions | After |
|---|---|---|---|---|
| Two accounts with `OR` | 21 | 3 | 1 | 1 |
| `count(*)` | 504 | 0 | 2,000 | 0 |
| `min` and `max` of the key | 504 | 18 | 2,000 | 3 |
| `max` of the partition key | 504 | 5 | 2,000 | 2 |
| First page by key | 504 | 10 | 2,000 | 2 |
| Next page by key | 456 | 11 | 2,000 | 2 |
| An account's latest 10 lines | 48 | 5 | 2,000 | 3 |
| One account's last line by `LATERAL` | 505 | 49 | | |
| An inner join above a `LEFT JOIN` | 506 | 50 | | |

- **Limits.** `RowGroupQueue` is a best-first search over partitions, manifests and row groups, by a
  lower bound of the sort key. A filter beneath DuckDB's top-N operator tracks the best rows so far.
  DuckDB's own dynamic filter has only the first sort column, which is equal in every partition.
  Filters must not buffer small chunks in such a plan, or the scan runs ahead of the tracker.
- **Disjunctions** keep up to 16 terms. Their union for each column is not enough for keyset
  pagination: it admits the cursor's account in every earlier partition.
- **Join sides.** The estimate ignored keys, so one invoice's lines joined with their account read all
  accounts (492 KB in the test; now under a fifth). It now samples the row groups that the scan would
  select, and plans again if that had to wait. A guessed selectivity was rejected unbuilt: for an index
  on a status column it would hash most of the large table.

## Fixed costs

The profile of a small join had 30% in planning, a quarter in system calls, mostly to wake threads, and
the rest in building and running pipelines. Server CPU microseconds, medians of nine alternating runs at load
average 20 to 35. Only the figures of one row are comparable.

| Change | Expressions | Join | `GROUP BY` | Decision |
|---|---|---|---|---|
| No DuckDB threads and no polling; workers join a large statement | 3,921 → 2,794 | 5,076 → 2,787 | 4,087 → 3,160 | Kept |
| Wake the most recently used thread | 2,175 → 1,504 | 2,769 → 1,983 | 2,627 → 1,506 | Kept |
| Stored default settings, with the new estimate | 1,696 → 1,817 | 2,126 → 2,179 | 1,708 → 1,629 | Kept: 5% of the profile, but below the noise |
| No column statistics under a key equality | 1,294 → 1,226 | 1,621 → 1,354 | 1,388 → 1,420 | Dropped: near the noise |
| And seven optimizer passes off | 1,226 → 1,139 | 1,354 → 1,450 | 1,420 → 1,365 | Dropped |

I had not expected the order of waking to matter. The hint was 7% to 10% of the time in the allocator's fast path,
and a pool of one thread confirmed it.

All changes together, with other changes to the server, in milliseconds on an otherwise idle machine,
three alternating runs:

| Query | 24 partitions | After | 2,000 partitions | After |
|---|---|---|---|---|
| Expressions over an account's period | 1.54 (1.39–1.57) | 0.99 (0.96–1.06) | 1.47 (1.37–1.67) | 0.96 (0.91–1.08) |
| The same, not prepared | 1.59 (1.56–1.70) | 1.14 (1.12–1.22) | 1.58 (1.53–1.68) | 1.13 (1.07–1.16) |
| The same, prepared, server CPU time | 1.63 (1.54–1.90) | 1.00 (0.86–1.07) | 1.66 (1.45–1.86) | 0.87 (0.83–0.90) |
| An account's period joined with the account | 2.18 (2.10–2.23) | 1.29 (1.25–1.53) | 2.14 (2.13–2.65) | 1.20 (1.19–1.35) |
| The same, not prepared | 2.37 (1.97–2.40) | 1.52 (1.45–1.56) | 2.51 (2.48–2.78) | 1.31 (1.27–1.33) |
| The same, prepared, server CPU time | 2.25 (2.20–2.58) | 1.36 (1.30–1.37) | 2.53 (2.52–2.77) | 1.13 (1.12–1.14) |
| The join, with the account chosen by name | 2.34 (2.14–2.55) | 1.58 (1.44–1.61) | 2.90 (2.83–2.95) | 1.62 (1.60–1.71) |
| An account's period by product | 2.08 (2.01–2.17) | 1.23 (1.10–1.25) | 1.93 (1.86–2.06) | 1.11 (1.06–1.21) |
| Running total | 2.27 (2.18–2.28) | 1.29 (1.27–1.48) | 2.02 (2.02–2.30) | 1.07 (1.05–1.18) |
| `EXISTS` for an account's period | 1.22 (1.20–1.25) | 0.81 (0.77–0.81) | 1.18 (1.04–1.33) | 0.72 (0.66–0.77) |
| `DISTINCT` products of an invoice | 1.67 (1.66–1.72) | 1.01 (0.98–1.06) | 1.62 (1.51–1.63) | 0.90 (0.83–0.92) |
| Two accounts with `OR` | 1.56 (1.42–1.68) | 0.91 (0.83–0.95) | 1.12 (1.10–1.16) | 0.76 (0.69–0.80) |
| Top 10 lines of a period | 1.82 (1.72–1.83) | 1.32 (1.05–1.37) | 1.28 (1.27–1.33) | 0.84 (0.72–0.86) |
| `count(*)` of the table | 1.84 (1.72–1.87) | 0.49 (0.46–0.50) | 6.53 (5.74–6.73) | 0.80 (0.73–0.82) |
| `min` and `max` of the key | 1.75 (1.72–2.11) | 0.87 (0.69–0.88) | 6.69 (4.89–6.90) | 3.00 (2.60–4.11) |
| `max` of the partition key | 1.85 (1.82–1.87) | 0.65 (0.61–0.75) | 5.50 (4.98–5.99) | 2.00 (1.93–2.04) |
| First page by key | 5.14 (4.76–5.38) | 1.07 (1.04–1.11) | 16 (15–18) | 3.12 (2.90–3.14) |
| Next page by key | 4.92 (4.72–6.05) | 1.80 (1.76–2.09) | 23 (22–23) | 5.20 (4.93–6.61) |
| An account's latest 10 lines | 1.66 (1.53–1.68) | 1.08 (0.93–1.10) | 8.10 (7.12–9.36) | 3.30 (2.65–4.98) |
| An invoice joined with its account | 3.34 (3.00–3.42) | 1.18 (1.09–1.36) | 2.12 (1.93–2.18) | 1.18 (1.12–1.27) |

## What it cost reports

That run also showed four of the seven reports 10% to 25% slower. There were two causes. Every row
group passed through a heap before the threads could start, and each thread yielded after 2 ms even if
nothing waited, which moved the work to another core. Entries that arrive in order now bypass the heap,
and a thread yields only to a waiting statement. The table above predates both fixes.

Milliseconds after the fixes, in three simultaneous pairs of runs at load average 12 to 20. The text
search may still be 1 to 2 ms slower. This was not repeated on the idle machine.

| Report | Before all changes | After |
|---|---|---|
| One month by product | 8, 8, 9 | 8, 7, 7 |
| A year by month and currency | 40, 48, 48 | 47, 41, 47 |
| Top 10 accounts | 35, 27, 32 | 30, 25, 29 |
| Arithmetic with a filter | 37, 34, 39 | 33, 32, 39 |
| Text search | 13, 13, 14 | 15, 14, 16 |
| Join with accounts | 37, 41, 46 | 37, 38, 36 |
| Distinct invoices by day | 41, 33, 44 | 33, 32, 32 |

## Catalogs

With 9,000 tables, any commit made the next catalog query rebuild all relations. They are now kept
unless a definition differs, and only `reltuples` is recomputed: 58 to 70 ms of CPU time fell to 21 to 23,
including 5 for the commit. Listing tables by ID instead of by name removed a fifth of the remaining
profile. On the idle machine, the query after a commit went from 44–68 ms to 8–10. Narrowing a catalog's rows by
equalities and join keys removed the 8% of the profile that copied them, which is below the noise of the timings.

## Not built

- **A plan that outlives its execution.** Parsing, binding and optimizing are half of what remains, so
  the floor with DuckDB's executor is about 0.5 ms, still twice PostgreSQL's time. Pruning, `= ANY($1)`,
  `LIMIT $1`, join sides and statistics all depend on parameters being constants. Reaching PostgreSQL's
  time needs expressions and small joins in the lookup path.
- Join keys do not pass `GROUP BY`: DuckDB starts that scan before the join has its keys.
- DDL still makes the next catalog query rebuild all relations, and a commit makes it list all tables.

## Reports on an idle machine

`scripts/benchmark_peers.py` ran three times on each of `86425d6` and `f78d50b`, alternately. Each figure is
the median of one run, in milliseconds. The other four reports were as fast as before or faster.

| Report | `86425d6` | `f78d50b` |
|---|---|---|
| One month by product | 7, 8, 8 | 6, 8, 10 |
| Top 10 accounts | 23, 26, 23 | 34, 22, 28 |
| Text search | 7, 9, 8 | 10, 10, 9 |

The ranges overlap, but the last two may have lost about a fifth. A shuffled COPY fell from 1,420–1,533 to
1,267–1,404 thousand rows/s, while PostgreSQL's fell from 190–210 to 174–191. Neither was profiled.
