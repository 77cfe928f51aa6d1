# Warm before visible

[zone-loss.md](zone-loss.md) adds a second owner, and replaces the timers of the release.

An exchange makes a whole partition visible at once. Filled on demand, the hourly job refuses queries
for 5 minutes at full size (modelled). The data is in the store long before that, but nothing says which
table it will enter, so its final owners are unknown.

## Who holds it

| Option | Why not |
|---|---|
| Plan the staging table like the table of its `LIKE` | Needs a commit, so it misses a transaction that loads and exchanges. Ranges need the manifest, which is written last |
| Rendezvous hashing by object | Needs no owner in the announcement, but 28 blocks on 40 replicas collide, and a replica's fifth of 128 MiB holds only 6 |
| Round robin, named in the announcement | Chosen. Each replica remembers the owners, for 8,192 to a million objects |

Manifests go to their default placement, where readers already look. The request to a provisional
owner reads only its disk, so it cannot be part of a cycle of waits. The primary keeps no state about an
announcement and gets no acknowledgment, so no replica can delay a change.

## When it is released

A release message could be lost, and a new primary would not know what to release. So each replica
derives releases from the log: the garbage queue has aborted transactions and replaced objects, and
commits have the tables.

The log does not name exchanges. A commit that changes a partitioned table, and also another table
without writing rows to it, counts as one. A wrong guess releases the data 10 s later, which costs misses.

Copies count only after that commit. The planner may make the staging table itself resident, and its
owners are not those of the target table. The provisional owner does not know the final owners' progress,
so it keeps published objects while any fill still copies from it, and for 10 s more.

Rows that stay in a table without partitions cannot be told from a staging table. They stay staged for
2 hours, or until newer objects displace them.

## What is not staged

- A bulk load of 1.08 million small objects would double its store requests. Small objects are announced
  at 100/s, with a burst of 2,048, which covers a job of 600 changes.
- A single-row insert rewrites a block that the next one replaces. Such objects use only half of that
  burst, and are loaded after 1 s if they still exist. In a partitioned table they are left to the fill.
