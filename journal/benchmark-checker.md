# Checking every answer of the benchmark

## Problem

A fast benchmark that accepts stale rows would reward exactly the bug that Fenceline exists to
remove. The client must decide, at 45,000 answers per second, whether a replica could legally have
given each answer. It has only SQL, and it does not know a change's LSN until the acknowledgement,
which can arrive after a replica shows the change, or never.

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| Select `fenceline_replay_lsn()` with every query | It changes the measured query, and trusts the server's own report of its position. |
| Keep a position for each replica and decide on arrival | The LSN of an unacknowledged change is unknown then, so the check must block or guess. |
| Match the rows on arrival, and check the order after the run | The first step reads one atomic counter. Only answers that exclude some version, or that set `min_lsn`, are kept for the second. |

Changes of one table are sequential, so its versions form a list, and a version is an interval of
log positions. Two changes of one transaction give an empty interval, which rejects a state from
inside a transaction with no further rule.

## A lost acknowledgement

The first plan was to read the partition after 08007 and repeat the change if it was missing. That
is a race: the commit can land after the read, and a repeated EXCHANGE swaps the old rows back in.
Each transaction therefore drops its staging table, so that a repetition fails. The read comes after
that failure, when the outcome is final. The LSN is then known only as a range, which the order
check accepts. A kill of the primary in `make demo` left 3 and 10 such commits in two runs.

## What the first runs showed

- The first run on a cluster refused 23,214 of 43,653 queries, and the benchmark printed PASSED,
  because no answer was wrong. Refusals now fail a run. The cause was a TLS setting that made every
  peer handshake fail: replicas polled the log in the store, never received a quota, and stayed at
  their initial 70 requests/s.
- The client takes about 45 µs of CPU for each query, the check included (495,424 queries in 22 s of
  CPU, on an overloaded machine), so one thread can carry about 20,000 queries/s.
