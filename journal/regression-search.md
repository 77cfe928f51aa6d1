# Searching for wrong answers with PostgreSQL's regression suite

## Problem

Directed tests found 18 kinds of wrong answers that the random queries had missed, so more were likely.

## Method

The suite's set-up needs types, constraints and objects that Fenceline lacks, so it cannot run as written.
A harness outside the repository used three databases. One PostgreSQL database ran each file unchanged.
Before each query or row change, the harness copied the tables and views that it names from there into a
second PostgreSQL database and into Fenceline, with supported column types. It compared rows, order, types,
tags and SQLSTATEs between those two, and after a row change also the tables. `EXPLAIN` was removed, and a
refused select list was retried item by item.

The suite must be that of the reference server's release, 18.6. The head of the stable branch has tests of
later fixes, four of which crash the reference server.

## Counts, on release 1

56 files with 13,047 statements gave 10,652 comparisons.

| Outcome | Comparisons | Cause |
|---|---|---|
| Same | 7,534 | 6,193 results and 1,341 errors |
| 0A000, or an unknown function or type | 2,166 | |
| Errors with different SQLSTATEs | 445 | Many are interval overflows: 22008 instead of 22015 |
| Only Fenceline fails | 412 | Mostly spellings of dates; also failures of the harness's copy |
| Only PostgreSQL fails | 30 | Invalid statements, and the data errors below |
| Different rows, order or column types | 59 | Mostly ties in windows and `LIMIT` without a total order |
| PostgreSQL timed out | 6 | |

There was no crash and no wrong write. Besides kinds that were already known, the suite found six faults,
all with rare input: the JSON keys of a table with column aliases, and five inputs that PostgreSQL rejects.
Those are a NaN frame offset, `FETCH FIRST NULL ROWS WITH TIES`, a `date_bin` stride beyond 64 bits, a `time`
with a zone that has transitions, and an interval that gives fractions of a second twice.

## What the suite missed

The expectation that the suite would find the serious faults was wrong: its tables have at most 10,000 rows,
which one thread reads, and its results are deterministic. About 320 queries written from a reading of the
analyzer, over 400,000 rows, found these:

| Fault | Cause |
|---|---|
| `json_agg`, `string_agg`, `array_agg`, `ARRAY`, `DISTINCT ON` and `row_number() OVER ()` over a sorted subquery lose its order | The sort's output is read in parallel |
| The same over a correlated `unnest` or `generate_series`, at any size | The join that decorrelates it reverses the elements |
| `INSERT ... ON CONFLICT ... RETURNING` reorders the rows, which clients match by position | The window and the join that find conflicts |
| `HAVING random() < 0.5` halves each group's count; a sample of `DISTINCT` returns every value | DuckDB pushes volatile conditions down |
| `IN`, `ANY`, `FILTER`, `avg`, `WITH ORDINALITY`, array functions, row comparisons and numeric group keys evaluate `random()` twice | The translation or DuckDB repeats the operand |
| Grouping sets over `x` and `x::varchar` treat both as one key | The cast has no SQL of its own |
| Infinite `RANGE` offsets give other frames | The sum of opposite infinities is NaN |
| A power of ten with a fractional exponent can have another scale | PostgreSQL derives it from a logarithm of 8 digits |

## Keeping the order of a subquery

| Option | Assessment |
|---|---|
| Document that the order is unspecified | PostgreSQL's manual recommends the sorted subquery, and applications rely on it |
| Run the aggregate's pipeline on one thread | Not built: a decorrelating join reorders rows on one thread too |
| Export the sort keys as hidden columns, and sort again in the consumer | Chosen. The result does not depend on the plan. The cost, a second sort in these consumers only, was not measured |

An uncorrelated function exports no key. DuckDB keeps its order, and a sort would make
`generate_series(1, 1000000000000) LIMIT 5` read the whole series.

## Still different

- An aggregate does not inherit the order of `UNION ALL`, of a `LATERAL` `VALUES` list, or of a set-returning
  function in a `LATERAL` select list.
- A subquery in a `CASE` branch is evaluated for every row, and can fail the statement.
