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
