# One bound tree

## Problem

Release 1 had three ways to understand a query. Lookups and `INSERT ... VALUES` each had a parser and
typing rules of their own, and the analyzer of the general path turned each expression directly into
DuckDB's SQL. With only that text to go by, it found a volatile call by searching for `(random())`,
matched GROUP BY keys by comparing strings, compared subqueries by lexing its own output and renumbering
the aliases, and took a sort key for a column number if it parsed as one. Nothing but DuckDB could
consume its result, so a join by key cost DuckDB's millisecond of planning on each execution.

## Options

| Question | Option | Result |
|---|---|---|
| Who knows that `amount * 2` fits DECIMAL(19,4)? | The binder | Rejected on paper. The forms of a numeric whose scale varies by row (`sql-dialect.md`) exist only for DuckDB, yet they decide result types, so the binder would have to mirror them. |
| | The printer | Chosen. The tree has PostgreSQL's types, and a computed numeric is unconstrained. The price is a second, smaller unification of representations in CASE, VALUES and set operations. |
| How do outputs refer to a group? | By equality with a key, as in PostgreSQL | Rejected on paper: each consumer would repeat the matching. |
| | `kGroupKey` nodes, made bottom-up while binding | Chosen. Equality looks through them, so `a + b` still matches its key after `a` has matched another. |
| `x = ANY (...)`, and comparisons of rows with subqueries | A condition that reads the element or row as a source | Chosen: one form for arrays and subqueries. Source IDs grow in binding order, so "outer" is one integer comparison. |
| Bounding time on the I/O thread | By the length of the text | Not enough: `1e131000` has 8 bytes, and nested BETWEEN doubles with each level. |
| | By a cost that counts nodes, shared operands and bytes of constants | Chosen. Beyond 4,096 units, or 32 KiB of printed SQL, the attempt is repeated on a query thread. |

## Measurements

`binding_benchmark`, CPU microseconds on a shared 32-core machine with a load of 60 to 130. Runs varied
by a factor of 1.6; these are the lowest and highest of all runs.

| Statement | Parse | Parse and bind | Print |
|---|---|---|---|
| Lookup by account and month | 1.7 to 2.8 | 3.0 to 5.1 | 3.9 to 6.7 |
| Join with GROUP BY, ORDER BY and LIMIT | 3.0 to 4.9 | 6.5 to 10.4 | 6.1 to 9.1 |
| INSERT of 10,000 rows with 10 values | 5,900 to 9,000 | 14,700 to 19,600, once 47,800 | not needed |

Binding each inserted literal with its own type and then casting it took 43,800 µs for that INSERT.
Reading it directly as the column's type gave the figure above. Limiting the arena's blocks to 64 KiB
gained no measurable time, and only bounds the unused memory.

Server CPU milliseconds for BEGIN, the INSERT and ROLLBACK, in three alternating runs:

| Rows | Own parser | Bound tree |
|---|---|---|
| 1 | 1.27, 1.04, 1.16 | 0.83, 0.86, 0.77 |
| 100 | 1.8, 1.4, 2.2 | 2.4, 1.6, 1.4 |
| 10,000 | 35, 30, 38 | 54, 39, 34 |
| 80,000 | 279, 211, 248 | 357, 423, 268 |

A long list is 10% to 45% slower by the medians, and its two trees take about 300 bytes for each value,
which now count towards the memory budget. The server's peak memory grew from 390 to 470 MB.

A SELECT of 200 times `1e131000` took 36 ms of an I/O thread, and now takes 0.6 ms.

## Checks

The generators of `test_sql_differential.py` ran on 4,000 new seeds against PostgreSQL 18 and the
previous analyzer: 12,000 distinct queries and 1,000 writes. No result differed from PostgreSQL's, and no
query was newly refused. Six queries on extreme values changed between a result and an overflow error.
In three, a cast constant is now folded, so its product is a checked DECIMAL as that of a literal was
already. In the others, a comparison through bounds skips a cast that overflows.

With key-driven plans, 1,500 further seeds gave no different result either, and two more skipped overflows.

About 34,000 mutations of the SQL test files and 120 model-written cases found what the suite did not:

- `count(t)` of an outer row was lowered to a constant, which hid that it is an aggregate of the outer
  query. A lowering must keep the columns that decide an aggregate's level.
- `upper(name) ... GROUP BY name::text` had matched only because that cast prints as nothing.

## What failed

The split was expected to keep the number of lines, and did not: the analyzer's 5,000 became 4,100 in the
binder and 3,000 in the printer. Every construct now has a node, a rule that builds it and a rule that
prints it. Most of the printer's lines are corrections for DuckDB, which no representation removes.
