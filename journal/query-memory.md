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
- Constants are folded within the planning guard below. Marking `repeat` and `lpad` volatile would
  prevent folding, but `WHERE key = lpad(...)` would no longer prune blocks.
- `LIKE` is our own matcher, which never returns to an earlier `%`. Substring search uses `memmem`.
- Functions check DuckDB's interruption flag for each row, and within their quadratic loops.

## What failed

`RLIMIT_DATA` is no memory cap for tests: under 3 GiB, allocations failed at 300 MB of resident
memory, presumably because the allocators reserve address space. The tests watch `VmHWM` instead.

## One budget for all sessions

Each limit was for one session, so 10,000 connections could hold 10,000 times as much. Now everything
that a client can make large is reserved from one counter.

- A refusal is immediate. Waiting for memory would deadlock sessions that each hold a part.
- Reservations round down to 16 KiB, so a lookup executes one comparison for each and touches no
  shared cache line. The price is that each connection can hold several such remainders uncounted.
- A message that does not fit is read and discarded. Closing instead would give the client, which is
  still sending, a reset in place of the error.
- Watching the resident size instead would need no estimates, but allocators retain freed memory, so
  a server would go on refusing after the cause has gone.

## Planning

DuckDB's planner checks neither memory nor interruption. An estimate from the statement's length does
not work: 40 nested subqueries of `greatest(a, a)`, 1.5 KB of SQL, make filter pushdown copy 2^40
expressions. So operator new reports to a thread-local guard, which checks the budget and the
interruption after each MiB and throws `std::bad_alloc`. With `--query-memory=256MiB`, on a loaded
machine, one run each:

| Statement | No timeout | Timeout of 200 ms |
|---|---|---|
| The 40 subqueries | 53200 after 1.6 s | 57014 after 0.24 s |
| 100 tables with 4,950 conditions (7.6 s before) | 53200 after 0.4 s | 57014 after 0.21 s |

The risk is code that is not exception-safe. The guard therefore stops refusing after the optimizer,
where scans start reads that other statements share, and does not see RE2. Our scalar functions run
under the same guard, since an array of 8 million elements takes 200 MB before DuckDB sees it.

## Slow statements

Each running statement occupies a thread, so as many slow ones as there were threads blocked every
statement outside the lookup path.

We first ran DuckDB's tasks in time slices of 5 ms. That failed: a task returns after 50 chunks, and a
nested-loop join needs a second for one, so a small query beside 20 joins waited 175 s. Now a monitor
adds a thread whenever a probe has waited 100 ms, and the operating system does the slicing.

## Open

- No user has a share of its own, of the budget or of the threads. With 64 more slow statements than
  cores, only lookups are answered.
- Freed memory stays resident. One server that ran all the limit tests in turn levelled off at 2.3 GB
  with `--query-memory=256MiB`, measured before planning was counted. Each test has its own server.
