# Key-driven plans

## Problem

Only a single-table SELECT avoided DuckDB, which plans each execution again in about 1 ms. A join of an
invoice with its account ran at 0.2 to 0.4 times PostgreSQL's rate, and a `LATERAL` subquery with a limit
scanned its whole table. The lookups had a parser and typing rules of their own.

## Decisions

Only the chosen option of each row was built; the others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Waiting for reads | Each step processes all rows, and a nested plan all its inputs, so a table costs one wait | An iterator for each row waits 20 times in a join of 20 rows. Running again after each batch of misses repeats all evaluation |
| Rows | A chain of references into the cached columns. A source that is absent from the chain is NULL, which is all that a left join needs | Copied tuples |
| Expressions | Closures over a 32-byte value. A numeric is a 128-bit integer with the scale of that value | Vectors, which 20 rows do not repay |
| Functions | The general engine's kernels, from a list of those whose time is bounded. Exact `+`, `-`, `*`, `round`, concatenation and the month of a date are inline, and a differential test covers them | A second library |
| Errors and overflow | The execution declines, and the general engine decides. So eager evaluation never reports an error that PostgreSQL would not | Reproducing PostgreSQL's order of evaluation |
| `LIMIT` over filters and joins | The first access reads as many rows as the limit, and the plan runs again with four times more if too few remain | Resumable steps |
| Join keys | One scan with a list of up to 64 distinct values | A scan for each key, which is a message for each |
| A fragment's limit | For each manifest, and only if every row of the key range matches. Later owners are asked only if rows are missing | Asking all owners of a wide range at once |

## Failures and wrong guesses

- **The first plan kept its bound tree.** 100,000 prepared statements then exceeded a budget that had held them.
  A plan now copies its constants, and binds its text again for the general engine.
- **Twelve monthly totals became slower:** 93 to 115 µs against 71 to 77, side by side. Inlining the read of a
  column and the addition, computing the month without three kernel calls, and prefetching the first steps of the
  key search gave 52 against 58 to 61. The three were not measured apart.
- **Statements that are not prepared pay for the full binder:** about 7 µs of 45. Unprepared monthly totals took 82 and
  109 µs against 70 and 45, on a machine with a load of 120.
- **The general engine needs minutes for a few of the random queries,** so the differential test gives it 500 ms.
  PostgreSQL checks every query.
- **The module grew** from 1,700 to 2,900 lines.

## What misses twice PostgreSQL's rate

The figures are in `docs/performance.md`. None of these was profiled, so the causes are guesses.

| Query | Likely cause |
|---|---|
| Formatted amounts | `to_char` parses its pattern for each row, and receives a numeric as text |
| The account chosen by name; accounts without a large line | Several table accesses for few rows |
| Top 10 lines of a period, on 2,000 partitions | No key bounds it, so DuckDB plans it |
