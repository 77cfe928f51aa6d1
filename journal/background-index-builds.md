# Background index builds

## Problem

`CREATE INDEX` held the table's lock while it read every row, also with `CONCURRENTLY` (N18): about
15 hours for 25 TB, by calculation. The migration of format 1 already built without the lock, but a
partition of 215 GB would have defeated it. It built a partition in one transaction, which a takeover
loses. It kept all manifest entries in memory. And it caught up with writers by indexing the blocks
that they had replaced, finally under the lock ([S04](bugs/bug-S04-migration-blocks-writers.md)).

## Options

| Option | Outcome |
|---|---|
| Catch up with the writers | The old design. Random updates replace blocks faster than it indexes them, and writers waited 11.5 s on 8 million rows |
| Keep a job record beside the table | Not built. Exchanges, drops and garbage collection would each have to know about it |
| An unfinished index in the partition's record, which writers extend | Chosen. It moves with an exchange, is collected like any index, and every server can report its progress |

The steps run from the last block to the first. Appended rows then never add work, and a table without
a key can use row ordinals as positions, because no change increases the ordinal of an old row.

Validity is derived from the partition map, not stored. A flag would need a last commit of the
definition, which fails `REPEATABLE READ` writers, and could disagree with the partitions.

A canceled statement leaves an invalid index, as in PostgreSQL, but the build continues. Stopping it
needs a write at the moment when the client or the primary is gone, and a lost connection should not
waste hours of work. A script that drops the invalid index and retries works either way.

`DROP INDEX` rewrote every manifest, only to remove the column's bounds and the block indexes of
format 1. Both describe immutable blocks and stay correct, so they now remain until the manifest
changes.

## Measurements

One partition of 8 million rows with random values, the fast emulator, 4 compute threads, a busy
machine. One client updates random rows throughout. The two statements ran alternately, and each
updated row and 200 others were then looked up.

| Statement | Build (s) | Updates meanwhile | Slowest update (s) |
|---|---|---|---|
| `CREATE INDEX` | 3.1, 3.2, 3.0 | 1, 1, 1 | 3.1, 3.2, 3.0 |
| `CREATE INDEX CONCURRENTLY` | 5.5, 5.7, 5.4 | 77, 92, 90 | 0.28, 0.15, 0.15 |

The median update during a concurrent build took 56 ms, and `DROP INDEX` 13 to 25 ms. A step is
probably slower because it awaits each batch of 8 blocks before it reads the next, which keeps its
memory bounded. By calculation, a partition of 215 GB takes 200 to 400 steps. That was not run.

## What went wrong

Without a key, the first version read every block that began before the end position. A deletion of
three rows moved the last step's block across that position, so steps of one block read the same block
for ever. A block that spans the position is known to be indexed, and is now skipped.

## Costs

- Writers do not patch a block that lacks the bounds of a column whose index is unfinished. They
  rewrite it, because one block without bounds would cost the whole partition its pruning.
- The last step of an unordered index merges all its segments. Its memory is one shard of each input,
  but its time grows with the partition, and a takeover repeats it.
- A merge holds up to 2^19 entries and a step at least one block, whatever the step has reserved.
