# The ways of sending a lookup

`scripts/benchmark_lookup_forms.py` gives the server's CPU time for 20 cached rows. This is one run at a load average of
about 100 on 32 cores, so only the ratios matter.

| Form | µs | Cause of the difference |
|---|---|---|
| Prepared | 52 | |
| Unnamed | 54 | |
| Literals in the simple protocol | 70 | Binding and compilation |
| Within `BEGIN` and `COMMIT`, prepared; unnamed | 111; 138 | Three round trips |
| After `SET fenceline.min_lsn` | 102 | Two round trips |
| `CASE`; `round` of a product | 53; 55 | |
| A division of numerics | 79 | Operands pass through their text |
| `to_char` of a numeric; of a date | 109; 107 | The pattern was parsed for each row |
| `LATERAL`, 3 rows | 43 | |

## Patterns

A kernel parses a constant argument once for each call, which is once for 2,048 rows in the general engine, but once
for each row in a lookup. Each thread now keeps its last pattern (`pattern_traits.h`). Two patterns of one kind in one
expression still displace each other; two result columns do not, because a lookup computes one column at a time.

| User instructions beyond those of the plain lookup (callgrind) | Before | After |
|---|---|---|
| `to_char(price, 'FM999,990.00')` | 261,800 | 149,300 |
| `to_char(day, 'YYYY-MM-DD')` | 372,400 | 103,700 |

## Flat fragment requests

A request was two nested protocol buffers, whose fields the owner copied again. It is now a record that is read in place.
The guess was that this matters, because libprotobuf had 2.1% of the samples. The instructions of a lookup with cached slices,
which encodes only the fragment, did not change: 88,600 and 88,700. With an evaluation they were 344,500 and 345,500.

## Further changes, each by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Division of numerics without their text | Instructions beyond the plain lookup, 20 rows | 139,800 | 73,500 |
| `BEGIN` and `COMMIT` in the statement cache | Instructions of the pair; includes the next change | 51,900 | 36,900 |
| Free lists of the I/O thread | Instructions of a lookup with cached slices | 90,200 | 85,500 |

`mi_new` had 6.3% of the samples with 23 instructions a call, so it waited for memory. With `FreeLists` it has 1.7%, but
most of those misses only moved to the blocks' users. Two pools of six replicas that ran at the same time, at 450
queries/s for each replica and a load average of 47 to 59, took 547, 517, 515 and 512 µs without the lists, and 534, 508,
515 and 496 µs with them: 2% less.

## The distance to the floor

The floor is 106 µs, from an earlier run; it was not measured beside these. At 1,500 queries/s for each
replica, system calls have 37% of the samples: `send` 17, `epoll_wait` with its context switch 11, opening pieces 3,
`recv` 2.5, and the CPU clock 1.4. glibc's allocator, which holds Asio's frames, has about 4%.

| Considered | Why it is not built |
|---|---|
| Asio's `reset_edge_on_partial_read`, which omits the `recv` that finds nothing | Asio does not ask for `EPOLLRDHUP`, so a FIN that arrives together with data would never be read |
| A peer channel for each I/O thread, which saves 0.3 context switches | A peer's health is that of one connection. Each would need its own probes, and a restart would multiply the handshakes |
| `find_rows` before `read_rows`, to avoid coroutine frames | A read that has to wait for the disk would open its piece twice |

## A call without a task of its own: no gain

A patch let a statement await its owner's reply itself, with one timer, and started a
background task only for a late reply. Two pools as above, at a load average of 104 to 110, took 421, 473, 483, 475 and
467 µs without it, and 456, 483, 461, 478 and 461 µs with it. It was applied later, with the
[other changes of the asking server](eager-tasks.md).

## The event loop, the allocator and the owner

Two pools of eight replicas ran at the same time, at 450 queries/s for each replica and a load average of 40 to 100. The
builds then changed pools. Each figure is the mean ratio of six such pairs, at 390 to 500 µs for a lookup.

| Change | CPU time |
|---|---|
| Wait deadlines as the timeout of `epoll_wait`, free lists up to 16 KiB, and kept descriptors for index pages | -2.3% |
| Those, and: only a slice's own piece is opened, later key columns are decoded only for the first one's matches, and one text value is compared without its key encoding | -4.5% |
| Free lists as arrays with a prefetch, in place of links within the blocks | A further -1.1% |

The first attempt to measure the three changes of the first row apart failed: one pool had started from a copy with
other addresses, and was still in its grace period. Asio's frames now use `operator new`, because its own cache ends
with each `run_one`; that was not measured by itself. With 32 I/O threads in place of 2, a lookup took 616 µs and 6.2 context
switches in place of 445 and 3.1, before these changes.

A lookup runs at well under one instruction for each cycle, because each wake-up finds the caches cold. Removed
instructions therefore gain less than their share. Moving idle connections onto fewer threads was not built: a connection's timers and
tasks are bound to its loop, and at such rates a replica needs a quarter of a core.

Sleeping before each blocking `epoll_wait`, so that one wake-up finds several events, was tried through a preloaded library, in
one pair of runs each. At 450 queries/s for each replica, 1 ms saved 8% and 3 ms saved 5%; at 1,000, they gave +5% and -3%. That
is not worth up to three sleeps in each lookup.
