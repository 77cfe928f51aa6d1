# Bounding the memory and the cancellation time of a statement

## Problem

We ran 35 careless statements on a server with `--query-memory=256MiB` and a timeout of 1 s.

| Statement | Result | Cause |
|---|---|---|
| `repeat`, `lpad`, `string_agg` over many rows | Allocated until the process limit | DuckDB's limit covers its buffer pool, not the strings of vectors or aggregate states |
| 200 constants of 60 MB | Ignored the timeout | The planner folds each, and copies it to a `std::string` |
| `LIKE` with 50 `%`; with 500,000 | Ignored the timeout; crashed | DuckDB's matcher recurses at each `%` |
| `strpos` with a long needle, `regexp_replace` with `a*b\|a` | Ignored the timeout | Quadratic time within one call |

## Decision

- One counting allocator replaces both DuckDB's default allocator and that of the database. A check
  in each function would have missed DuckDB's own, such as `||` and `string_agg`.
- Planning has a cumulative budget for large values. Marking `repeat` and `lpad` volatile would also
  prevent folding, but `WHERE key = lpad(...)` would no longer prune blocks.
- `LIKE` is our own matcher, which never returns to an earlier `%`. Substring search uses `memmem`.
- Functions check DuckDB's interruption flag for each row, and within their quadratic loops.

## What failed

`RLIMIT_DATA` is no memory cap for tests: under 3 GiB, allocations failed at 300 MB of resident
memory, presumably because the allocators reserve address space. The tests watch `VmHWM` instead.

## Open

DuckDB's planner cannot be interrupted, and its memory is not counted. An `IN` list of 900,000 values
takes 8.4 s and 990 MB; a join of 100 tables on 4,950 conditions takes 7.6 s.

Freed memory stays resident. One server that ran all the limit tests in turn levelled off at 2.3 GB
with `--query-memory=256MiB`, and exceeded the tests' cap of 2 GiB. Each test now has its own server.
