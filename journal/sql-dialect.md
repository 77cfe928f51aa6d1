# PostgreSQL's semantics on DuckDB

## Problem

DuckDB executes general SQL, but clients expect PostgreSQL's answers. They differ in integer
division, division by zero, NULL ordering, result types, column names, casts, and above all in
`numeric`: DuckDB's `/` and `avg` give a double, and its DECIMAL has one scale per column where
PostgreSQL has one per value (`coalesce(sum(amount), 0)` prints `0`, not `0.0000`).

## Options

| Option | Result |
|---|---|
| Rewrite DuckDB's parse tree, and hook into its binder | The first plan, dropped before any code. The tree has already lost what matters: `numeric` is DECIMAL(18,3), `varchar(n)` has no length, `1e3` is a double, `~` is a full match. A rewrite before binding knows no types, and function hooks do not reach CASE, set operations or GROUP BY. DuckDB's own syntax would need a denylist. |
| PostgreSQL's parser as a library (libpg_query) | Exact, but conda-forge has no package, and the build may need nothing else. |
| Our parser and analyzer, which emit explicit DuckDB SQL | Chosen. |

The analyzer resolves every name, type and overload by PostgreSQL's rules. DuckDB sees generated
aliases, quoted constants and allowlisted functions only, so the allowlist holds by construction.
Row changes become a SELECT of row IDs and new rows, so the engine needs no DuckDB catalog. A report
translates in 100 to 300 µs with cold caches, once for each prepared statement. The lookup path can
use the same syntax tree without DuckDB.

## Numerics

A numeric takes the first of these forms that gives PostgreSQL's value and scale:

1. DECIMAL, when the scale is the same in every row: columns, `+ - *`, `round`, `sum`.
2. A DECIMAL and an integer expression for the scale that each row shows: CASE and COALESCE over
   different scales. `sum` is the sum of the first with the maximum of the second.
3. Text, with Boost's `cpp_int` for arithmetic and a byte key for sorting and grouping: `/`, `avg`,
   parameters.

A decimal column is compared with a text constant through the constant's floor and ceiling in the
column's type, and a date column with a timestamp likewise, so the filter still reaches the scan.

CPU milliseconds for 4 million rows in a DuckDB table, one thread, best of three, on a loaded shared
machine (the same query varied by up to 1.8 times between runs). An in-memory table is the worst case
for the ratio, since no time goes into decoding.

| Aggregated expression | Translated | Plain DuckDB |
|---|---|---|
| `count(*), sum(amount)` by text | 98 | 96 |
| `avg(amount)` | 17 | 15 |
| `sum(amount * rate)` | 43 | 24 |
| `sum(CASE WHEN ... THEN amount ELSE 0 END)` | 39 | 26 |
| `sum(amount)` by `date_trunc('month', day)` | 124 | 76 |
| `sum(amount)` by `extract(month ...)` | 84, then 29 with DuckDB's `month` | 20 |
| `sum(round(amount / quantity, 2))` | 1,881 as text, then 105 in one 128-bit kernel | 109 |
| `sum(amount / quantity)` | 899 | 47 |

Plain DuckDB is faster on products because it keeps them in 64 bits and fails on overflow, and on
quotients because it uses doubles. Specializing the product kernel for 64-bit inputs gained nothing
measurable (1.80 to 1.76 times DuckDB's time).

The fused division has to equal PostgreSQL's two roundings, first to 17 or more significant digits
and then to the requested scale. One rounding is the same if the scaled dividend is below 10^15;
larger ones take the general path.

## Long VALUES lists

DuckDB parses, binds and evaluates each value of a VALUES list as an expression. From 16 rows on,
constant columns are therefore passed as one array text each. An INSERT of 10,000 rows of six
literals went from 777 to 350 ms including its commit (one run each; PostgreSQL took 120 ms). With
6,000 parameters there was no gain (153 and 199 ms), since each is still an expression.

## What the comparison with PostgreSQL found

The sources were our own queries, about 9,000 random ones, and the SELECT statements of 35
files of PostgreSQL's regression suite, run on both systems.

- `sum(a / b) FILTER (WHERE b <> 0)` failed: DuckDB evaluates the argument for rejected rows too.
- DuckDB hoists a repeated subexpression out of COALESCE, so a guarded division failed.
- A constant NULL argument makes DuckDB's DECIMAL and list functions return an untyped NULL.
- `arg_min(x, key(x))`, NULLIF and a simple CASE evaluated a random operand twice.
- `std::to_chars` prints a shortest text that can lie exactly between two floats; PostgreSQL prints
  one more digit there.
- DuckDB's parser turns `NOT (a = b)` into `a <> b`, which no longer matches `GROUP BY a = b`.
- DuckDB's planning time is exponential in the depth of subqueries: 20 levels of EXISTS took 6 s. A
  join of 160 tables and an OR of 50,000 terms each took more than 8 s. Hence those limits.
- A first bound on nesting counted each expression tree separately, so chains inside subqueries
  multiplied it. The parser now tracks the height of the whole tree.

Remaining differences that the regression suite shows: `min` of `0` and `-0` as floats, and the one
interval whose fields PostgreSQL reserves for infinity. Some statements that PostgreSQL rejects are
answered, such as a set-returning function inside CASE.

## A second comparison, by query shape

The first random queries varied expressions over one table. New generators
then varied what those did not: about 160,000 queries of random structure (joins, correlated
subqueries, grouping sets, windows, set operations), 8,000 row changes, 15,000 subqueries correlated
through inequalities, 37,000 filters on partitioned and indexed tables with every column type and
operands of other types, and 100,000 function calls on boundary values. The generators are not in
the repository; each finding is a line in `tests/cluster/sql/`. Pruning and the lookup path gave no
wrong answer. Reading the fixes that DuckDB made after 1.4.3 suggested several of the shapes.

| Finding | Cause | Fix |
|---|---|---|
| `sum(a / b) OVER (PARTITION BY c)` crashed the server | Our aggregates flattened a constant state vector that DuckDB reuses for each partition | Read the states in any vector format |
| `power(0.1, 100.0)` crashed the server | A scale above 45 overran a stack buffer of 48 bytes | A separate path for large scales |
| `GROUP BY` and `DISTINCT` returned some groups twice, for example above a `ROLLUP` | After a chunk with one constant key, DuckDB puts a thread's later groups into wrong hash partitions | `duckdb_partitioning.cpp` replaces that function of the library |
| `d + '1 month'` and `d + '30 days'` in one query gave one result | DuckDB's INTERVAL makes them equal, and its optimizer merges equal expressions | Intervals travel as HUGEINT |
| `EXISTS` correlated through `<>` or `IS DISTINCT FROM` was wrong for NULL | DuckDB's deliminator changes the comparison | `subquery_plans.cpp` hides the operands from it |
| A correlated `> ANY` matched too many rows | A semijoin that hashes its left input marks all rows of a key | Such a join stays a mark join |
| A correlated `ROLLUP` or `HAVING` lost the group of an empty input | DuckDB keeps it only if it sees a count | A count in `HAVING` that the optimizer removes |
| `lag(x) OVER ()` and running sums restarted in a `UNION ALL`; `first_value` ignored its frame | DuckDB's streaming window operator | Equivalent forms that it does not stream |
| A `RANGE` frame that ends at `0 PRECEDING` or starts at `0 FOLLOWING` omitted peers | DuckDB searches from the row instead of its peer group | `CURRENT ROW` for a literal, `0A000` for a computed zero |
| `x IN (0.1::real, 1)` compared in `real` | One common type for the operand and the list | PostgreSQL's rule |

DuckDB 1.4.4 fixes the semijoin and the restarts, and 1.5 the partitioning, but conda-forge offered
only 1.4.3 and 1.5.1, and the scan is written against the internals of 1.4. The partitioning is
replaced by symbol interposition, because flattening the keys in the plan would not reach the hash
tables of `DISTINCT` aggregates and of correlated subqueries. It appeared in only one of the
random queries, so defects of this kind may remain.

Two fixes had a cost, measured on 2 million rows on a loaded shared machine, three runs each:

- A self-join through `EXISTS (... y.account = x.account AND y.k <> x.k)` went from 116-124 ms to
  461-608 ms, since it keeps the duplicate elimination.
- Moving every `LEFT JOIN` condition with a subquery into a `LATERAL` filter made two joins that
  already worked 7 and 15 times slower (40-46 to 292-366 ms, 3-4 to 45-48 ms). Only the conditions
  that DuckDB refuses are moved now.

## A third comparison, with large tables and DuckDB's later fixes

`tests/support/query_structure.py` generates query structures over tables with long constant runs,
NULL runs, skew and partitions. About 210,000 queries ran on tables of up to 40 rows, 12,000 on
tables of 12,000 or 60,000 rows, and 400 on 300,000 rows with a `--query-memory` of 128 or 256 MiB.
We also read DuckDB's fixes up to August 2026, and ran the 8,600 statements of its test suite that
both PostgreSQL and Fenceline accept. That found more than the first version of the generator,
which was then extended to reach most of the findings. None needed the small memory budget.

| Finding | Cause | Fix |
|---|---|---|
| `string_agg(...) OVER (PARTITION BY ...)` crashed the server on 60,000 rows | Its result points into the memory of a thread that has finished | Our own aggregate in windows |
| A range join with computed third and fourth conditions crashed the server | The IEJoin never resets their vectors | An identity function around such operands |
| A correlated `OFFSET` without `LIMIT` returned no rows | The sum of the offset and the largest limit overflows | A limit that leaves room for the offset |
| A `WITH` query inside a correlated subquery was wrong when a nested subquery read it | DuckDB loses the correlated columns | Each reference gets a copy of the query |
| A `UNION` under `WITH RECURSIVE` that does not recurse kept duplicates | DuckDB plans it as `UNION ALL` | A `SELECT *` around it |
| `a = b OR (a IS NULL AND b IS NULL)` was false instead of NULL | A rewrite that is valid only for a filter | The rule applies only there |
| `count(*)` was negative, and `EXCLUDE TIES` returned rows, in a frame that ends before it starts | DuckDB does not order the bounds | `greatest`; `0A000` |
| A computed NULL frame offset was accepted | No check | `22004` |
| `PARTITION BY a, a` next to `PARTITION BY a, b` gave both the same partitions | DuckDB compares the sizes and one inclusion | Repeated keys are removed |
| A filter on `GROUP BY random()` tested another random value | It was pushed below the aggregate | A limit without bounds stops it |
| An outer column in a grouping set was never NULL | DuckDB treats it as a constant | `0A000` |
| Float aggregates overflowed to infinity | No check | `22003` |

The internal errors of DuckDB's planner on some nested subqueries are now `0A000`. They do not affect
other sessions, since invalidation of the database is disabled.

Timeouts showed two quadratic plans, which were fixed too. The times are three runs each on a
loaded shared machine:

| Query | Before, ms | After, ms |
|---|---|---|
| `a LEFT JOIN b ON a.k = b.k AND a.x = 3`, 100,000 rows each | 3,319-3,588 | 9-15 |
| Running `count(*) FILTER (...)` over 50,000 rows | 637-746 | 8-11 |
| `sum` and `avg` of `float8` over 6 million rows, checked for overflow | 8-12 | 24-35 |
| The same `sum` in 7 groups | 26-28 | 25-34 |
| `sum` over `ROWS 100 PRECEDING`, 300,000 rows | 30-72 | 42-55 |
| A range join with a computed third condition, 20,000 rows each | 12-17 | 11-22 |

Forcing that range join to a merge join also avoided the crash, but took 1,838-2,110 ms. An outer
join whose condition has a term that reads both inputs and is no comparison of the two, such as an
`OR`, still compares all pairs of rows.

A volatile function in a correlated subquery was first listed as a difference: rows with equal parameters
shared one `gen_random_uuid()`. Duplicate identifiers are a wrong answer, so it is now refused, also where
the parameters happen to be distinct. Running it for each row would need a row number among the parameters.
