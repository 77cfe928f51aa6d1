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

## Not built

- Hashing the group key's strings is now the largest item, at 14% to 25%. Dictionary vectors would
  remove it, but the cache would have to keep a dictionary with each decoded column.
- Column statistics would let DuckDB use perfect hash tables. The partition map has bounds only for
  indexed columns, and more would enlarge the map that every replica holds.
