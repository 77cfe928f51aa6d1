# Observing sessions, and advisory locks

## Problem

One idle transaction blocked the hourly job, and nothing named it or could end it except a
switchover. Migration tools failed on `pg_advisory_lock`. postgres_exporter had 9 failed queries.
All of it may cost a cached lookup 2%.

## Who pays for observation

| Option | Cost for each statement | Outcome |
|---|---|---|
| PostgreSQL's: a shared slot with a change counter, and a copy of the text | A copy and several fences | Not built |
| A mutex for each session | About 6 lock pairs | Not built |
| The reader sends a task to each I/O thread | Plain stores | Chosen |

A session never leaves its I/O thread, and those threads never block, so the reader can go there.
The same trip delivers a termination, and flushes that thread's statement counts. Advisory locks use
it too, and so need no mutex. The price is that a view waits for the slowest I/O thread.

## Cost

User-mode instructions of a replica's I/O thread for each cached lookup
(`tests/benchmarks/count_lookup_instructions.py`), with and without the hooks, in three runs each:

| Protocol | Without | With | Difference of the minimums |
|---|---|---|---|
| Named statement | 49,639; 49,381; 49,575 | 50,155; 52,980; 52,006 | 1.6% |
| Unnamed statement | 56,795; 58,003; 57,818 | 57,675; 56,427; 56,660 | Within the noise |
| Simple query, same text | 51,784; 51,781; 51,599 | 52,603; 52,389; 52,209 | 1.2% |
| Simple query, new literal | 90,968; 91,371; 91,112 | 94,799; 94,699; 94,377 | 3.7% |

Under Callgrind, a time slice can expire within a lookup. In the profile of the third run with a named
statement, that yield and its scheduling are most of the excess. The new functions take about 550
instructions. A new text misses the goal: its query ID needs one more pass of the lexer, 2,300
instructions. Sharing that pass with `split_statements` would remove 1,400.

The first version cost a named statement 3.6%, and 1,050 of those 1,700 instructions were in glibc's
`malloc`. Two error checks and one `co_await` had grown the frame of `run_portal` from 960 to 1,184
bytes, and Asio recycles no frame above 1,020. The hooks are now plain functions. A larger `Error`
has since grown that frame to 1,072 bytes, which both columns above include.

## Advisory locks

- A replica could grant locks of its own, as a PostgreSQL standby does. Behind a load balancer, two
  clients would then both hold one key, so only the primary grants them.
- After a takeover, failing the holder's next statement is not enough: a client retries it, and goes
  on without the lock. Only the end of the connection means "lock lost" to every tool. A lapse of the
  lease ends it too, since the server cannot know whether another has taken over.
- A wait inside a DuckDB function blocks one of about 72 query threads. 80 waiters would leave none
  for the holder's unlock. The result of a lone call is always `void`, so its wait is deferred to the
  session's coroutine, before the row is sent. Other statements block, at most 32 at a time.
  Restarting the statement after the wait would repeat its other effects.

## Wrong guesses

Marking a function volatile does not give it PostgreSQL's number of calls.

- `SELECT pg_terminate_backend(pid) FROM pg_stat_activity ORDER BY ... LIMIT 1` ran for more than the
  first row, and ended its own session. Such a query is refused.
- `SELECT 1 FROM pg_advisory_lock(7)` took no lock, because DuckDB removed the unread column. An
  opaque filter now keeps it.

## postgres_exporter

The queries of its default collectors were taken from the source of version 0.21.1, and run on a
primary and a replica. 24 succeed. The other 7 are its variants for other versions of PostgreSQL.
They needed the type `pg_lsn`, three functions in FROM, and `to_regproc`, without which the exporter
does not start a scrape. The exporter itself was not run.
