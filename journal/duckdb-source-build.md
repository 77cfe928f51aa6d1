# Building DuckDB from source

## Problem

Release 1 linked conda-forge's DuckDB 1.4.3 and corrected it from outside: an interposed symbol, a
subclass of a physical operator, a statement whose destructor changed a setting, expressions wrapped in
`coalesce` to hide them from a pass, and an `operator new` that threw to end planning. That last one
could throw inside a destructor, and did nothing under the sanitizers, which keep their own operators.
Two modules included DuckDB's headers, so no other executor could call a SQL function.

## Options

Both libraries were driven through the C API by one scratch program, without Fenceline.

| | The C API of 1.5.1 | 1.4.4 with patches (chosen) |
|---|---|---|
| Nine of our known wrong answers | Five remain: `x * -1 > c`, `a = b OR` both NULL, `sum(x + c)`, -0 after a sort, `random()` above EXCEPT | Any can be patched, or corrected by a pass |
| Interrupting the planning of 21 nested `greatest(a, a)` | Ignored for the 100 s that we waited | Ends at the next checkpoint |
| Pushdown into a scan | Projections only. The library exports nothing for filters, optimizer passes or allocators | Filters, limits and join keys, as before |
| A scan that waits for the store | Blocks its thread | Suspends |
| CPU time of a small GROUP BY (one run each, at different loads) | 1.3 ms | 0.8 ms |
| First build | Nothing to compile | 46 CPU minutes more |

The C API was not taken further than that: it can neither cancel planning nor prevent those five
answers. The cost of the choice is that each later version needs the patches and the scan ported.

The first build took 4 min 14 s with 16 jobs on 32 loaded cores, which suggests about 23 minutes on two.
The release and ASan builds share it. Parquet, JSON, ICU and the HTTP client are left
out, and code that no statement runs is compiled with `-O0`. That took `-O2` from 53 to 42 CPU minutes.

## What became of each correction

| Correction | Now |
|---|---|
| The interposed hash partitioning; semijoins with an inequality | Fixed in 1.4.4 |
| Rows after a LIMIT, list hashes, grouping set keys, two expression rewrites, the inequality join, repeated partition keys, correlated inequalities, row numbers in recursion | Patches of 1 to 11 lines each, instead of 500 lines of passes |
| Evaluation order, IN lists, negative zeros, the placement of join conditions, outer hash joins | Still passes. They are PostgreSQL's semantics, not DuckDB's defects |

A patch for the LIMIT could flush the later operators instead of disabling their buffers. By then the
executor has forbidden the sink to block, and a sink that would block reports that it has finished, so
that was not tried.

## Ending planning

`operator new` only counts. DuckDB's parser, binder, expression iterators and join enumeration call a
checkpoint, which throws where DuckDB already expects exceptions; so do our parser, binder and functions.
It reads the clock after 1,024 calls or 1 MiB. A refusal is permanent, because constant folding catches
every exception. A sanitizer build counts through the sanitizer's malloc hooks, so
`test_planning_limits.py` runs there too.

The limit can now be exceeded by what is allocated between two checkpoints, such as one value of 64 MiB.

## Speed

Server CPU time in ms, for 2 million rows in memory and 4 compute threads. The versions ran side by
side on a loaded machine, three times each. The first two columns of 1.4.4 ran at a higher load, beside
the figures in parentheses for 1.4.3.

| | `-O2`, malloc | `-O2`, mimalloc | 1.4.3 | `-O3`, mimalloc, static tables (chosen) |
|---|---|---|---|---|
| Report with 40 groups | 64–72 (56–64) | 60–66 | 40–45 | 42–48 |
| 100,000 groups | 94–102 (63–69) | 90–98 | 41–53 | 39–43 |
| Self-join | 478–508 (446–458) | 342–368 | 286–324 | 266–302 |
| Sort | 536–592 (398–420) | 470–504 | 254–294 | 258–346 |
| Text and date functions | 276–316 (278–304) | 290–304 | 190–240 | 200–228 |
| A trivial statement | 0.58–0.68 (0.71–0.84) | 0.61–0.73 | 0.49–0.62 | 0.51–0.60 |
| COPY TO of a query | 1,170–1,350 (1,180–1,350) | 1,160–1,260 | 710–1,390 | 780–970 |
| COPY FROM, which does not use DuckDB | 2,770–2,910 (2,220–3,220) | 2,260–3,160 | 1,870–2,060 | 1,790–2,500 |

At `-O2`, half of the time for 100,000 groups was a table of 512 bytes that GCC copied to the stack for
each row. The sources have no jemalloc. With 32 clients that exceed a budget of 1 GiB for 15 s, the peak
resident size was 2,450 MiB with jemalloc and its purging, 2,245 with malloc and 2,404 with mimalloc,
in one run each. The last two also had the queue for memory, which the first lacked.

## The search for wrong answers, repeated

The generators of [engine-search.md](engine-search.md) ran on fresh seeds against PostgreSQL 18.

| Statements | Compared | Different |
|---|---|---|
| Query structures | 20,629 | 2 |
| Writes | 3,286 | 0 |
| Comparisons of boundary values | 20,207 | 0 |

Both came from the first version of our own patch for recursion, which applied only if the recursive
query read an outer column. DuckDB treats every recursive query within a correlated subquery as
correlated. No existing test had noticed; `recursive_queries.sql` now has the case.
