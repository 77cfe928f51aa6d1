# Reports against PostgreSQL and DuckDB

## Problem

`scripts/benchmark_peers.py` showed the most common billing report, totals by month, at only 4 times
PostgreSQL's speed and slower than DuckDB on Parquet files. In its profile, over half of the time
was calendar arithmetic: `date_trunc('month', billed_on)::date` converts a date to `timestamptz`,
truncates it and converts it back, each step through the time zone, for every row.

A first measurement on a machine at load average 40 gave speedups of 1.2 to 3.6 for five of the seven
reports. Report threads run at niceness 10, so other processes probably slow them more than they slow
PostgreSQL. Only an idle machine gives a usable ratio.

## Changes

Medians in milliseconds of three alternating invocations on an idle machine, 2.4 million rows, 4 cores:

| Report | Before | After both changes |
|---|---|---|
| A year by month and currency | 79, 85, 79 | 40, 38, 45 |
| One month by product | 12, 10, 9 | 8, 10, 9 |
| Arithmetic with a filter | 45, 47, 45 | 41, 39, 52 |

- **Date functions run once for each run of equal arguments** (`run_evaluation.cpp`). It serves every
  function with a date or timestamp argument, in any time zone, where a special case for
  `date_trunc` in UTC would serve one. Only the first report uses it. Finding the runs is 8% of that
  report's remaining time.
- **Short strings reach DuckDB by a load and a mask**, not by `memcpy`. The other two reports use only
  this change. The conversion's share of their profiles fell from 21% to 13% and from 16% to 12%,
  but their wall times stay within the noise.

## Group keys, text search and joins

Three reports stayed below 5 times PostgreSQL. Their profiles showed string hashing and comparison
(27% to 34%), `memchr` within each value (75%), and the join's hash table (19%).

CPU milliseconds per run, the mean of nine alternating runs at load average 33. The three changes were
measured in one build; the second column says which of them a report uses.

| Report | Change | Before | After | PostgreSQL |
|---|---|---|---|---|
| One month by product | Dictionary | 15.6 | 12.2 | 67 |
| A year by month and currency | Dictionary | 138 | 124 | 997 |
| Arithmetic with a filter | Dictionary | 118 | 87 | 789 |
| Text search | Substring | 97 | 27 | 323 |
| Join with accounts | Dictionary and bounds | 111 | 69 | 637 |
| Top 10 accounts | None, so this is the noise | 60 | 68 | 554 |

- **Dictionary.** A function around each text group key turns it into a dictionary vector. I first
  planned dictionaries in the cache, but a function also serves keys that come from a join or an
  expression, and costs no cache memory. It gives up at a key over 12 bytes, or at 1,024 keys.
- **Substring.** The scan searches a column's contiguous bytes, 16 offsets at a time, and passes on
  only the candidate rows. DuckDB still applies the filter.
- **Bounds.** DuckDB can choose its perfect hash join at run time, but version 1.4.3 compares the row
  count with `max - min`, which rejects exactly the dense keys. Statistics at plan time avoid that
  test. They are given for integer key columns in scans of up to 8 partitions.

## Not built

- Dictionaries for long keys, and integer vectors that point into the cache (the copy is 5% to 8%).
- A lower fixed cost: a trivial statement takes about 1 ms, a quarter of it in waking threads.
