# Foreign keys

**Problem.** The dump of an ordinary billing schema has seven foreign keys, and Django declares one for each relation, as
`DEFERRABLE INITIALLY DEFERRED`. All failed with `0A000`. The rejected options below were not built or measured.

## Checks are about values, not rows

| Option | Why not |
|---|---|
| PostgreSQL's query for each changed row | A row has no stable address for a deferred check, and a COPY would run millions of queries |
| One anti-join of the two tables at the commit | It reads both tables for one row, and locks nothing |
| Checking each batch while the statement runs | A wait and a new read position in the middle of a statement would invalidate its own conflict detection |
| A set of changed values for each statement and key | Chosen |

Both sides then ask one question of a value: does the referenced table have it, or does no row refer to it? A deferred check thus
needs no record of what happened to its row, and the checks of many statements merge into one search. A set spills to disk in
chunks of 2 MiB. A table without a foreign key pays one test for each batch.

An action is one `UPDATE` or `DELETE` joined with those values, so it passes through every other constraint and records its own
changes. They form a queue, not a recursion. `ON UPDATE CASCADE` cannot use chunks: after `SET id = id + 1`, the second chunk would
move the rows of the first again.

## Concurrency

The rule is in `reference_check.h`. Three cases needed more than the key lock:

- A transaction that changes the referenced row too releases that lock with its proposal. The deleter therefore awaits its
  predecessors before it reads the referencing table.
- Under `REPEATABLE READ`, a reference that was committed after the snapshot is invisible. The search uses the newest position,
  also after an action, which then fails with `40001`.
- A deleter lists the referencing tables before it locks them. `DETACH` or a renamed constraint could make that list wrong, so each
  statement that creates a pair of table and constraint name locks the referenced table against writers.

## DDL

A check in each of the ten statements that can move or remove rows would miss the eleventh. `Transaction` instead keeps the tables
that a statement replaced, and one function compares their partitions' contents. It exempts only the statements that are known to
keep rows. For removed rows it reads the referencing rows within the removed bounds, which is nothing if that table's partition
was dropped first.

`RESTORE` keeps today's keys. The former ones hold IDs of tables that may be gone, and a dropped table must stay recoverable
without the table that it referred to.

## Cost

Single runs of a build without optimization, on a machine with a load above 60, so only the ratios mean something.

| Statement | Without a key | With one |
|---|---|---|
| COPY of 1 million rows that refer to 200,000 keys | 1.3 s | 8.2 s |
| UPDATE of another column in 100,000 rows | 0.9 s | 2.0 s |
| INSERT of one row | 20 to 30 ms | 21 to 22 ms |

An UPDATE reads the old values of the key again by row ID, also if it does not assign them. That is not tuned.
[Feature timings](feature-timings.md) has later figures.
