# Keeping I/O threads free for lookups

All figures are single runs on a shared 32-core machine with a load average of 40 to 130, so compare
orders of magnitude. A fault of a huge page takes up to 10 ms there.

## Small statements beside lookups

256 `pgbench` clients ran a small join on a server confined to one core, and one client timed a cached
lookup.

| Change | Lookup p99 | Threads |
|---|---|---|
| Release 1 | 219 to 311 ms | 77 to 91 |
| Query threads are added only for functions that run long, not for a backlog | 46 ms | 37 |
| The same with query threads at niceness 19 (rejected) | 52 ms | 36 |
| Low-priority threads wake an I/O thread through a mailbox | 3.9 to 6.4 ms | 36 to 44 |

We first blamed the share of the CPU, but niceness 19 changed nothing. A trace of `sched_switch` showed
the I/O thread asleep on asio's scheduler mutex for 2.3 s of 4 s. `asio::post` interrupts `epoll_wait`
while it holds that mutex, the woken thread preempts the holder, and the holder then waits behind seven
other query threads. `IoMailbox` writes an eventfd with no mutex held.

Counting every function older than 100 ms as long failed on a core that other processes occupied: starved
functions looked long, and 64 threads were added again. A function now counts only if it sleeps or has
used 5 ms of CPU.

Joins by key run on the I/O thread itself. With 256 clients it answers 37,000 a second, and a lookup
waits its turn among them: a p99 of 20 ms, against 335 ms at 870 a second in release 1. Preferring
connections that were idle would lower that; it is not built.

## Long handlers

`run_with_time_slices` reads the thread's CPU clock at most every 200 µs, after a handler. Wall time
would count preemption and the wait in `epoll_wait`. Asio's handler tracking would need a macro in every
file. The price of `run_one` is that asio's cache of coroutine frames lasts for one handler; we did not
measure that.

A task that has used 250 µs yields into a queue from which one task resumes in each iteration of the
loop. A plain `post` would let 1,000 such tasks delay a lookup by 1,000 slices.

| Statement | Longest handler, as a histogram bound, before the last fix | Now |
|---|---|---|
| 300,000 rows; 200,000 statements in one query; a list of 100,000 values | Not measured | Up to 2 ms |
| A lookup over 2,000 partitions | 100 ms | 2 ms |
| A parameter of 50 MB, or an array of 500,000 elements | 250 ms | Up to 5 ms |
| Sorting or grouping 16,000 rows of a lookup | 25 ms | Up to 2 ms |
| COPY into 500 partitions | 100 ms | 25 ms |
| A literal of 15 MB; 2,000 `ADD PARTITION` in one statement; a lookup of 16,000 rows | 5 to 25 ms | 10 ms |

The last two rows remain open. A long statement's text is still copied and hashed on the I/O thread.

## Wide lookups

1,000 connections each looked up one account over 2,000 partitions, with `--query-memory=64MiB`.

| | Peak resident | Refused | Slowest small lookup | All done after |
|---|---|---|---|---|
| Release 1 | 5,334 MiB | 644 | 6,490 ms | 36 s |
| Admission, and reads that start only in yielded slices | 211 MiB | 0 | 31 ms | 69 s |

That run admitted one lookup at a time, and so used one of two I/O threads; the estimate now admits two
at this budget. Lookups do not use the queue of `query-memory.md`, where they would wait for reports.
Owners have a separate capacity, because a lookup holds its admission while it waits for them.
