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

- A refusal is immediate. Waiting for memory would deadlock sessions that each hold a part; see
  [Waiting for memory](#waiting-for-memory).
- Reservations round down to 16 KiB, so a lookup executes one comparison for each and touches no
  shared cache line. The price is that each connection can hold several such remainders uncounted.
- A message that does not fit is read and discarded. Closing instead would give the client, which is
  still sending, a reset in place of the error.
- Watching the resident size instead would need no estimates, but allocators retain freed memory, so
  a server would go on refusing after the cause has gone.

## Planning

This section describes release 1. Explicit checkpoints have replaced the throwing `operator new`, and
mimalloc has replaced jemalloc; see [duckdb-source-build.md](duckdb-source-build.md).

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

A temporary patch made a random allocation fail while the differential tests' queries were planned.
At first the server crashed once in about 700 refusals, for three reasons:

| Cause | Fix |
|---|---|
| DuckDB joins a catalog to the transaction in two steps, and its rollback expects both | Join all catalogs before binding, unguarded |
| Our hook after the optimizer never ran: DuckDB ignores the extensions of the opening configuration | Register it on the open database |
| The rollback after another error allocates in a `noexcept` function | No check for 16 KiB after an exception handler |

After these, 66,000 refusals caused no crash and changed no later answer. That is evidence, not proof,
and must be repeated for a new version of DuckDB.

## Slow statements

Each running statement occupied a thread, so as many slow ones as there were threads blocked every
statement outside the lookup path.

Time slices alone do not suffice: a task returns after 50 chunks, and a nested-loop join needs a second
for one, so with slices of 5 ms a small query beside 20 joins waited 175 s. A monitor therefore adds a
thread for each function that runs long; see [io-threads.md](io-threads.md).

## Resident memory

For 30 s, 32 connections sent random statements from the limit tests to a server with
`--query-memory=1GiB` and 4 compute threads. All its lookups were answered meanwhile.

| Allocators | Peak resident MiB |
|---|---|
| Defaults | 5,421 |
| mimalloc purges after 20 ms | 4,386 |
| DuckDB's jemalloc never retains pages | 2,035 |
| jemalloc is purged whenever a quarter of the budget has been freed (chosen) | 2,333-2,440 (three runs) |

The others ran once. Never retaining pages would cost page faults in every statement; we did not
measure how many. Because of the remaining factor, the default budget is a third of the free memory,
not half.

## Waiting for memory

With `--query-memory=256MiB`, 4 of 8 large queries and 28 of 32 COPYs failed, although each fit alone.

| Design | Verdict |
|---|---|
| Estimate each statement's memory, and admit by that | Rejected: no estimate exists for strings and aggregate states |
| Block in the allocator, and let one statement grow | Rejected: the blocked ones keep their memory, so a statement that fits alone can still fail |
| Restart a refused statement alone | Rejected: medium statements would then run one at a time for as long as any waits |
| Restart it with a grant of twice its demand (chosen) | Repeats work, but the demand doubles each time. A write rolls back to an internal savepoint |

COPY cannot restart, so it waits for 32 MiB after its first 256 KiB. All 8 queries and all 32 COPYs now
succeed. A statement waits only for statements that compute, or that have heard from their client in the
last 3 s. Otherwise one client that feeds several COPYs, or a cursor whose session waits for the waiter's
lock, would deadlock. It then runs with what is free, and a refusal is final.

What failed:

- Grants filled the user's share, and the COPYs' own next messages were refused. CopyData is now read in
  parts, and concurrent grants leave 1/16 of the budget.
- A COPY reached 78 MiB of required memory, by pipelining and by rewrites that only add parallelism.
  Those reservations are now optional, and never use the grant.
- DuckDB's destructors allocate, and a refusal there ended the process, in release 1 too. Requests of up
  to 64 KiB now overdraw, and the statement fails at its next step.
- The planning guard added `mi_good_size` and subtracted `mi_usable_size`, which is larger for large
  blocks. One statement with 120 constants of 20 MB took 2.7 times the budget, and now takes 0.8.

Resident growth as a multiple of a budget of 512 MiB, one run each on a loaded machine:

| Load | Factor |
|---|---|
| One kind of oversized statement, 1 client | 0.5 to 1.2; 1.5 for an `IN` list of 900,000 values |
| The same on 16 clients | 0.8 to 1.6; 3.2 for that list, whose parse tree comes from `malloc` |
| All kinds on 32 clients | 2.1 to 2.7; release 1 had 3.3 |
| The same, and mimalloc purges after 10 or 25 ms | 2.1 and 2.3 |

## Open

- That last factor is lower since [M60](bugs/bug-M60-resident-size-exceeds-bound.md). Parse trees and function results are counted after their allocation.
- Messages, planning, and statements that have sent rows are refused instead of waiting.
- No user has a share of the threads. With 64 more slow statements than cores, only lookups are answered.
