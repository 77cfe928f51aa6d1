# Sequences

**Problem.** `serial` or an identity column was the first failure of four migration tools. The workaround, a counter
table, gave 2.8 values a second, because each value was a commit.

## Where the position is stored

The options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| In the sequence's own table version | A migration creates a table and inserts into it in one transaction. The reservation, which must outlive a rollback, would wait for that transaction's lock, or name a relation that does not exist yet |
| In the system definition | One row under one lock, which an open `CREATE USER` holds. Each change also invalidates every session's authorization |
| A new log record | One round fewer, for a wait that is rare. It changes the protocol, its model and snapshots |
| A hidden table that only the allocator writes | Chosen. No user transaction holds its lock, so no deadlock is possible, and backup and takeover need nothing new |

The definition stays a relation, so names, owners, grants and rollback work as for tables. It holds a random counter ID.
`RESTART` chooses a new one, which makes it transactional, as PostgreSQL's new relation file does. `RESTORE` never touches
the counters, so it cannot rewind one. The cost is a row of 25 bytes for each counter that was ever used.

## The size of a range

A takeover skips the rest of a range, and users see gaps in invoice IDs. A fixed size either wastes values on a quiet sequence
or commits often on a busy one. A range starts at PostgreSQL's 32, grows eightfold if it lasted under 5 s, and shrinks if it
lasted over 40 s. It has at most 1/4096 of the sequence's values. The next one is reserved when half a range remains.
The first million values of a new sequence took 7 commits and 1.7 s.

## Two rules that the first draft lacked

- Comparing epochs does not suffice: a reservation can begin in a later epoch than the one in which it read memory, and would
  then store a lower position. Each reservation therefore compares the stored row with what this server last stored.
- `setval` discards the range before its commit, also if that fails. A commit with an unknown outcome can appear later, and would
  put the stored position before values that are still being returned.

## Calls in DuckDB

A scalar function cannot suspend. A literal name is resolved before the statement starts; only a computed one loads the catalogs.
The rare wait for a reservation blocks a query thread. A statement with a sequence uses one thread, so that rows are numbered in order.
