# The asking server without a chain of coroutines

## Problem

An account's month passed through 37 coroutine frames, of which two waited. Each frame has its own code for its start, its
resumption and its end, and moves a result of over 100 bytes. The server runs one query in a millisecond or two, so most of
that code and memory has left the processor's caches.

## Method

One replica of six runs under callgrind with a simulated last-level cache of 128 KiB, so its misses approximate the distinct cache
lines of a query. The data is `month-end` with 12 million rows. The figures are means of 240 prepared queries for keys of other
owners, and include the transport's user-space work. No commit ran, so they omit the gain of the structure LSN.

## Options

| Option | Outcome |
|---|---|
| An execution on its own stack | Not built. It needs annotations for both sanitizers, and a stack for each waiting lookup |
| Replace Asio's coroutine type with one that can hold a ready value | Not built. It touches every module, and keeps each frame's code |
| One explicit state machine | Not built. Nested plans and yields would need a hand-written stack |
| `EagerTask` and `try_` functions; coroutines only where state must survive the wait for the owner | Chosen |

## Changes

- Bind, Describe, Sync and a cached Parse need no coroutine. Neither do the loops over rows, until their time slice may be over.
- A session checked its user and each plan again after any commit. With 20 corrections a second that was nearly every query. It now
  compares the snapshot's structure LSN.
- The statement awaits the owner's reply itself. Only a late or unusable reply starts a task, which then hedges as before.
- The asking server caches one reply for a request, not one result for each manifest, and decodes all totals into one batch. The
  owner still caches each manifest's result, so a correction of one month costs a message and one evaluation.
- A partition page keeps 8-byte prefixes of its summaries' bounds. Constructing an invoice's scan of 72 partitions fell from 46,500 to 3,700 instructions.

The first four were built together, so only their sum is measured. The second row below has no request, and shows mostly the first.

| Asking server | Instructions | Code lines | Data lines | Allocations |
|---|---|---|---|---|
| An account's month | 153,700 → 130,700 | 4,524 → 3,632 | 1,820 → 1,394 | 144 → 95 |
| The same, with the reply in memory | 114,700 → 102,200 | 2,656 → 2,023 | 913 → 670 | 97 → 76 |
| An invoice | 228,000 → 163,600 | 6,407 → 5,593 | 2,614 → 2,059 | 252 → 196 |
| 12 totals | 285,700 → 183,600 | 4,940 → 3,949 | 2,325 → 1,391 | 299 → 112 |
| The latest 20 lines | 244,000 → 163,500 | 4,672 → 3,775 | 2,244 → 1,581 | 215 → 135 |

Two pools of six replicas ran at the same time, at 900 queries/s for each replica, with 20 corrections a second and a load average
of 60 to 70. Their I/O threads took 363, 382, 416 and 416 µs for a query before, and 343, 358, 383 and 392 µs after: 6% less.

## A wrong guess

The expectation was that the asking server's own logic is most of a lookup. After these changes, the samples of the I/O threads are:

| Part | Share |
|---|---|
| Kernel | 27% |
| Transport, the event loop, TLS, and allocations without a known caller | 28% |
| Protocol, session and formatting | 9% |
| The owner's reads | 9% |
| Execution and pruning | 7% |
| The memory cache | 6% |
| Fragments | 4% |
| Other functions | 10% |

Of an account's 130,700 instructions, 36,000 format its 220 values.

## Forwarding from an index's owner: not built

It would save one of the four messages of an invoice, about 40 µs of a fifth of the base load: 2% of its CPU time, and under 1% in
the peak. The index's owner does not know the manifests of the asking server's version, so each probe would have to carry those of
all 120 partitions, about 3 KB. A reply from a third server also needs its own routing, hedging and detection of silence.

## Together with the other changes

With [result admission](result-admission.md) and the [changes of the event loop and the owner](lookup-forms.md), at 450 queries/s for each
replica, the I/O threads took 409, 406, 335 and 374 µs in place of 492, 498, 415 and 429: 17% less, at a load average of 55 to 70. The
floor is 106 µs and the target 180. Outside the kernel, only the memory cache's search has 2% of the samples.

## Cached lookups

Release 2's 48,700 instructions are not those of the lookup that takes 85,000 with cached slices. For the same 20 rows of six columns from a
decoded row group, release 2 takes 78,000 instructions and 2,290 code lines, and this version 63,900 to 66,300 and 1,700.

| Change, by itself | Form | Instructions |
|---|---|---|
| Padding without `fmt` | `to_char` of a numeric | 196,800 → 166,000 |
| Rounding in 128 bits, and one search for the first and the last digit | The same | 166,000 → 146,200 |
| The cast of a date without its kernel | `to_char` of a date | 150,800 → 138,500 |

A fraction's digits without `to_chars` and key ranges that are extended in place were measured only together with the allocator's changes: 67,600
to 66,300 instructions, which is within the noise.

`scripts/benchmark_lookup_forms.py` gave these multiples of PostgreSQL 18's rate for each CPU second, at a load average of 50 to 70.
The runs of one form differ by up to a factor of two, so each figure near 2 is undecided. The first column is from before the last two changes.

| Form | Median of 3 | Median of 5 |
|---|---|---|
| Prepared | 2.0 | 1.9 |
| With binary results | 1.8 | 2.2 |
| Through TLS | 1.5 | 2.8 |
| Unnamed | 5.3 | 4.3 |
| Literals in the simple protocol | 1.9 | 3.8 |
| Within `BEGIN` and `COMMIT`, prepared; unnamed | 1.0; 7.4 | 2.0; 4.9 |
| After `SET fenceline.min_lsn` | 4.2 | 4.8 |
| `CASE`; `round`; a division | 2.2; 2.6; 1.7 | 2.3; 2.4; 2.2 |
| `to_char` of a numeric; of a date | 1.1; 1.4 | 1.9; 2.4 |
| `LATERAL` | 1.3 | 2.3 |

A first version of the script loaded the rows in the order of their line numbers. PostgreSQL then read 20 pages for each lookup, and
most ratios were 4 to 6. Literals are not extracted, because binding and compilation add only 45,000 instructions.
