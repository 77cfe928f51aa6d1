# A search for wrong answers with DuckDB's later tests and new query shapes

## Problem

The findings in release 1 were shapes that the query generator never produced. DuckDB, embedded at
1.4.3, has since fixed hundreds of defects, each with a test.

## Method and counts

DuckDB's tests that were added or changed between 1.4.3 and December 2026 were read from outside the
repository, without those of storage, file formats and catalogs. A scratch program built each test's
tables in DuckDB, copied up to 60,000 rows of each to Fenceline and PostgreSQL 18, and ran every
query and row change that PostgreSQL accepts, as written or translated by sqlglot.

| Source | Statements compared | Refused | New faults |
|---|---|---|---|
| DuckDB's tests, 1,918 files with a usable statement | 19,741 | 853 | 4 |
| Queries written from DuckDB's commit messages and source | About 250 | 1 | 5 |
| Generated query structures | 85,526 | 6% | 0 |
| Generated writes | 13,350 | 3% | 0 |
| Generated comparisons of boundary values | 64,838 | 0.4% | 0 |

The extended generator reproduces the known findings on release 1 within 600 seeds: the lost rows
after LIMIT, also in writes, repeated empty grouping sets and arrays in recursion. `x * -1` took
thousands. It found nothing new. Of the 192 different results of DuckDB's tests, up to two for each
file were read, except under an unordered LIMIT. Most came from an
unspecified row order, or from the scratch program.

Running about 700 of the new tests in DuckDB 1.4.3 itself, against their expected results, was more
productive than translating them: it names the defects, whatever syntax the test uses. Translation
skipped `random()` and `nextval()`, and so missed every defect of volatile functions.

## Faults

| Fault | Cause | Fix |
|---|---|---|
| A join lost rows, as in a self-join of `unnest(items)` in a subquery | The hash of an array key is combined with uninitialized hashes if the previous key is constant and NULL keys were removed | The other keys are flattened |
| `WHERE b > 0 AND a / b > c` failed with 22012 | The filter combiner emits comparisons with constants last | Conditions that cannot fail run first |
| `CASE WHEN b <> 0 THEN a / b IN (five or more items) END` failed | The list becomes a join below the CASE | That rewrite is off, and long lists use a hash set |
| `random()` as the operand of IN ran once for each item | A short list becomes an OR | The same |
| A condition on `random()` changed window totals, made `x EXCEPT x` return rows, and ran twice on a WITH query; two equal ones were merged | Filter pushdown ignores volatility | One barrier for each condition, removed after optimization |
| A volatile WITH query ran in each step of a recursion | It was inlined | It is materialized |
| `GROUPING SETS ((a + 0), (a * 1))` and `((a), (+a))` had no NULLs | The keys became one column | `coalesce` around them |
| `mode` never returned NaN | Each NaN counts as another value | A second `mode` over texts |
| `GROUPING` of an outer query gave 42803 | No check | 0A000 |

## Options for IN lists

Replacing only guarded lists fails for a condition that is pushed through a projection, whose
operand becomes a division only then. A linear search costs 6 times the hash set at 100 items. The
hash set uses DuckDB's sort keys, so that one function serves all types, and is slower than the join.
Milliseconds for 3 million rows on a loaded shared machine, three runs of one version and then three
of the other:

| Condition | Join or OR | Now |
|---|---|---|
| 3 integers | 35-41 | 24-25 |
| 11 integers | 24 | 36-45 |
| 100 integers | 27-28 | 64-66 |
| 100 texts | 40-45 | 66-72 |
| 5,000 integers | 64-67 | 102-106 |
| 100 integers in an aggregate's FILTER | 245-287 | 43-48 |

## Differences that remain

- `(a, b) IN (SELECT ...)` compares all pairs of rows, and timed out at 60,000 rows each. Q140 fixed that for a conjunct of `WHERE`.
- WITH queries nested 12 deep in each other's definitions take more than 4 s to plan.
- A guard that can itself fail, such as `length(s) > 0`, may still run after the condition that it
  guards. A correlated subquery may evaluate its select list for rows that match no outer row.
- `sum(a + c)` and `a::integer = c` can give the exact result where PostgreSQL overflows.
- `(SELECT random())` in a recursive step runs in each step, and in PostgreSQL once.
- A join on arrays of floats returns one side's `0` or `-0` for both.
- `ON CONFLICT DO UPDATE` gives 21000 for a repeated key even if its WHERE rejects both rows.
