# Key locks and shared commits

**Problem.** A writer locked its table from its first statement to its proposal, and in a transaction block its row count
awaited the previous commit. Sixteen sessions that corrected different invoices committed 2.6 transactions a second.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where are uncommitted rows? | In memory by key, as immutable sorted runs, so that a savepoint copies a few pointers. The commit writes them to the newest proposed version | Private blocks that the commit merges: two writers of one row group would each upload it, and conflict |
| How does a transaction read them? | The ordinary writer makes a private version whose objects are only pinned in memory | Merging in the scans: both executors, the indexes and COPY would need it |
| Which keys does a statement lock? | Those that it has found in its snapshot. It restarts if one has changed since | Keys derived from `WHERE`: no index lookup or join would qualify |
| How is a change since the snapshot detected? | `WriteHistory`: the locks under which each recent proposal wrote | Comparing rows: `SET v = v`, which applications use to force a conflict, would go unnoticed |
| When are locks released? | At the proposal, as before | At the decision: one row would take under 3 updates a second |
| Who writes a shared commit? | The first transaction in the table's queue, with its own uploader. After an error it repeats alone | A committer task with its own transaction: a switchover refuses new ones while it awaits the old |
| When does a large write lock? | At its first write, in the order of the partitions | At the first row of each partition: two loads of shuffled files would nearly always deadlock |
| And one that already has keys there? | It tries the lock, and otherwise takes more keys | Waiting: two such transactions are a deadlock that neither PostgreSQL nor release 2 has |

A restart alone is not PostgreSQL's behavior. With the rows 10 and 20, `DELETE WHERE v = 20` behind `SET v = v + 10`
deletes nothing there, and one row after a restart. So a restarted statement keeps only the keys of its first run, unless
the other writer changed a key, where that would lose an update.

## Unknown outcomes

The table lock gave the procedure without a unique key two properties.

- A COMMIT that the primary has received is not overtaken. `CommitQueue` keeps this for different keys: a commit enters it
  before its first wait, and only then checks its connection. The simulator checks the order. The exception is a transaction
  that also changes its user's password, which enters after its wait for that lock; the check of the connection covers it.
- A COMMIT in transit is not overtaken. No design keeps this, since the server cannot tell it from an idle transaction. The
  procedure now begins with `LOCK TABLE`.

## What the tests found

- Privileges were checked after the wait for the table, but not after one for a key. An existing test showed it.
- A wait for a key happens while the statement holds memory. Other statements would have waited for that memory, which
  is a deadlock outside `LockTable`. The account is now inactive during the wait.
- Of 120 random interleavings, 5 differed from PostgreSQL. All used `COMMIT AND CHAIN` under REPEATABLE READ, and the two that
  were read followed a failed transaction, after which PostgreSQL's session no longer kept one snapshot. With an explicit `BEGIN`, none differs.
