# Residency by group of columns

## Problem

The pool held whole partitions. On `month-end`, 15% of the queries read twelve monthly totals, so all twelve months
counted as popular: 3.7 GB of a pool of 5.4 GB (calculated). They fitted once, without a second copy of anything, although the
totals need three columns. [The floor](month-end-floor.md) assumes that those are held by themselves.

## Options

| Unit | For | Against |
|---|---|---|
| Each column of each partition | Exact | A read saves a request only if all its columns are resident, so the columns' values are not independent. A row takes one disk read for each column |
| Two disjoint groups, in separate pieces | Totals read small pages | A whole row takes two disk reads, and that is the most frequent query |
| **A piece has either the narrow columns or all** | One read for any query. Nothing is held twice | A partition that ages is projected to a new piece. Evicting a whole piece also loses its narrow columns |

Only the third was built. For its drawback, a whole piece counts as popular in the fill if its narrow columns are.

Each sampled read carries a 64-bit mask of its columns. A table has one narrow set, which maximizes its share of the
reads less its share of the bytes, by a greedy union of the 16 most frequent masks. Three levels, such as totals, lines,
and a rarely read attachment, get only two groups.

The planner needs each column's packed size. Reports from the owners would lack every table that is not yet resident, and
would be lost at a restart. So the primary packs two row groups itself, and the result is part of the plan, which a new
primary inherits.

## Second copies

The first version kept the rule that all popular groups get a second copy if they fit. With narrow columns they do fit, and
the plan became five months twice and a sixth once. The second copy of the fifth month saves 0.6% of the queries a request,
and only while a zone is lost; a first copy of the seventh saves 0.9% all the time (calculated).

Now the groups with 95% of the popular reads get their second copies first. Any further second copy ranks like a first copy
with an eighth of its reads for each byte.

## Measurements

`month-end` at 15% of its size: 85 million rows, 6 replicas with 128 MiB each, `--scale 0.15`, 30 s of base load with its job.
The warm-up ended at its time limit, after 0.5 to 0.7 of the 1.5 million queries that this size would have, so the
demand-filled cache was cold. One run each, on a machine with a load of 40 to 80: the latencies mean little.

| Build | Reads on demand for each query |
|---|---|
| Whole Parquet partitions; manifests without key counts | 0.160 |
| Packed pages and narrow columns; the same manifests | 0.170 |
| The same, with key counts | 0.111 |
| The same, with the new order of second copies | 0.106 |

The last run reached 1.2 million warm-up queries, and its build also held staged data twice, so it does not show the order's gain by itself.

**A wrong guess:** that narrow columns would lower the requests of a healthy pool by themselves. Twelve whole months in one copy
are already close to the best use of the space while nothing fails. The gain is that the second copies now fit: without them, a lost
zone sends a third of all lookups to the store.
