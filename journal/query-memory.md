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
thread whenever a probe has waited 100 ms.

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

## Open

- No user has a share of its own, of the budget or of the threads. With 64 more slow statements than
  cores, only lookups are answered.
