# The lookup path

## Problem

DuckDB takes 150–300 µs per query before it reads a row, and PostgreSQL answers a cached
account-month lookup in 85–130 µs. The goal was four times PostgreSQL's lookups per core.

## Decisions

**Recognise from tokens, not from DuckDB's bound plan.** A simple query with literals has a new text
each time, so it would pay DuckDB's planner on every execution. The recogniser is recursive descent
without backtracking. It never reports an error: whatever it does not understand, valid or not, goes
to the general engine, so PostgreSQL's errors are written once.

**Fall back per execution.** The first design chose the path at prepare time, but the size of
`WHERE id < $1` is known only from the parameter. Streaming and sorting results of any size on an I/O
thread would have been a second engine. Instead a lookup has fixed bounds, computes its whole result
before it sends a row, and otherwise starts the general engine's plan of the same text. Inexact
comparisons, overflow and infinite dates in `date_trunc` take the same exit.

**Return slices.** Consecutive rows of one row group are returned as a range of the cached columns.
`ORDER BY` needs no sort when it follows the key after the columns that are constant.

## What each change gains

Server CPU time per query in µs, kernel included, with `pgbench` and the workloads of
`scripts/benchmark_lookups.py`. One build per change, run in turn five times for 1 s; median and range.
The machine had a load average near 40 on 32 cores, so a difference within the ranges is not proven.

| Change | Workload | Before | After |
|---|---|---|---|
| `operator new` on mimalloc; the library was linked but unused | lines | 54 (35–60) | 51 (38–54) |
| One cache entry per row group instead of one per column | lines | 51 (38–54) | 43 (40–43) |
| | totals | 90 (77–98) | 83 (74–90) |
| Search key columns without encoding them, and prefetch the result rows | lines | 43 (40–43) | 37 (34–40) |
| | totals | 83 (74–90) | 52 (43–64) |
| Filter integer columns without encoding each value | invoice | 76 (71–80) | 41 (40–48) |
| Search the partition map by page first | lines-2000 | 40 (39–48) | 43 (37–48) |
| Admit a statement with literals to the session's cache only when it recurs | lines, simple | 53 (45–61) | 52 (43–53) |
| Summaries for each page of the partition map | invoice-2000 | 119 (115–143) | 43 (36–49) |

The search by page shows no gain; it stays because it is no longer than the code that it replaced.
The admission rule stays for memory: literals filled 32 MiB in every session. Its first version also
applied to an empty cache, which planned a repeated report twice.

## What failed

- **Formatting into a stack buffer.** Encoding 20 rows of 11 columns is about 15% of a lookup, and I
  blamed `std::string::append`. Writing through pointers, with one append per row, went from 3.35 to
  2.97 µs (the best of three runs each). That is 1% of a lookup for a second set of formatting
  functions, so I dropped it.
- **The first benchmark** showed 1,100 queries/s: its one second of warming left most row groups in
  the store. It now reads every row group and index page first.
- **Four times PostgreSQL on the prepared account-month lookup with 24 partitions** is not reached:
  2.9 times, and 3.8 with simple queries. In the profile, half of the time is in the kernel (20–28% is
  waking the client's thread in a virtual machine), and no function of ours exceeds 5%. Even with no
  time in user space, the ratio would be about 6. The other workloads are at 7.6 to 12.5 times.

## The floor, and what is left

A server of 20 lines in C that answers `pgbench` with a constant 20 rows, with one `recv` and one `send`
for each query, takes 8.0 µs (6.9–14.9) of CPU on this machine. In the same hour a prepared
account-month lookup took 20–27 µs, of which 12–17 µs were in user space, and PostgreSQL 63–79 µs. Load
averages were 35 to 60, so small differences are not proven.

| Attempt | Result | Kept |
|---|---|---|
| Encode rows through a pointer, with one writer for each type | User time 16.9 to 14.1 µs, and 12.6 to 11.2 µs in a second series; the total is within the noise | Yes |
| Send the replies of one `epoll_wait` together, in the null server | 9.5 µs instead of 8.0 | No |
| `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` | 24.3 (21.2–25.8) to 21.5 (18.5–28.9) µs; most of the heap already has huge pages | No |

Unlike the stack buffer above, the writers replace the earlier functions instead of repeating them.

A lookup makes 1 `send`, 1.9 `recv` and 0.7 `epoll_wait` calls, and no other system call. The second
`recv` is asio's speculative read. Its option `reset_edge_on_partial_read` removes it, but by its source
would then miss an end of file that arrives with the last bytes, so a dead client could keep its
locks. I did not enable it.

The rest is flat. Encoding is 15% of the user time, the search and prefetch in the row group 10%,
and allocation 5%. With 8 I/O threads, the cache's locks, the catalog's lock and the shared counters are
together about 6%, so I left them. For a simple query, lexing, recognising and binding are about a
fifth of the user time; the text is tokenised three times.

## Decoding

Decoding a row group of 1,024 rows and 11 columns (21 KB) takes 80–90 µs: about 3 µs for a column of
nearly constant integers, 20 µs for a text column, and Zstandard is the largest part. Copying a page's
strings in one piece halved the time of a constant text column (14 to 7 µs); the total stayed within
the noise. With the read from the disk cache and its two thread switches, such a lookup costs 220–290
µs, six times a decoded one. It is the largest remaining cost. Not tried: smaller row groups, decoding
only the matching rows, and a cached form with random access.

## Testing

`tests/cluster/test_lookup_path.py` compares random lookups on both paths with PostgreSQL, in text and
binary, over every column type, NULLs, three partitioning methods and partitions of several blocks,
between column changes, index builds, exchanges, drops, updates and deletes. Seeds 1 to 16 pass, at
about 1,000 lookups each (`FENCELINE_TEST_SEED`). It found no wrong row. It did find:

- The general engine holds `sum(bigint)` and numeric aggregates as `numeric(38,s)`, and the lookup path
  as unconstrained numerics, so a fallback failed. The fallback now converts them. The engine still
  describes those columns with a type modifier where PostgreSQL has none.
- A sum that exceeds 38 digits is error 22003 on both paths, where PostgreSQL answers.

## Scaling to 8 cores

Eight cores give 5.9 times the lookups of one. On a second machine it was 6.3 (46,000 and 288,000/s), and
the CPU time of a lookup grew from 22 to 28 µs. In the two profiles, half of that growth is the kernel,
mostly waking the clients, and about 1 µs is the memory cache's mutex and its entries.

To separate our shared state from the machine, we ran three designs in turn, three times, while other
work used most of the cores:

| Design on 8 cores | Thousand lookups/s |
|---|---|
| One replica with 8 I/O threads | 126, 136, 152 |
| The same, with each thread bound to one core | 281, 270, 245 |
| Eight replicas of one thread, which share nothing, each bound to one core | 276, 277, 302 |

Sharing nothing gains between 0 and 23% over bound threads, so a cache for each thread would not be worth
its eight copies of the hot rows. Binding matters on a busy machine, where the scheduler presumably puts
several of the threads on one core. The server does not bind its threads, because servers that share a
machine would choose the same cores. Binding was not measured on an idle machine.
