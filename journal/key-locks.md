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

The simulator passed its first 100 seeds. Thousands of them found these:

| Defect | Fix |
|---|---|
| A proposal released `LOCK TABLE` with the other locks, but no recorded write made the next holder wait | An explicit lock lasts until the decision |
| A `latest` read can apply a slot before its write has an outcome. If that was then reported as unknown, the history forgot the write, and a statement deleted row IDs of an older version | An unknown outcome is recorded as a write |
| In the same window, an UPDATE without effect was acknowledged before `lease` had the slot | A proposed version that is in the catalog counts as visible |
| A proposed version had another definition than the locked table, which failed an assertion. The suspected cause is a proposal of an earlier term | The statement fails with 40001 |
| A member that shared a table only with another member got that table's turn, and took itself for a leader | Members get no turn |

The last one showed in about 1 of 500 seeds, because 100 seeds had only 5 shared commits. Commits are now slow in 40% of the
seeds, which gives about 1,000. Each of these changes was then made to the production source, by itself:

| Change | Of 100 seeds |
|---|---|
| Members get turns | The run aborts |
| A statement ignores changes since its snapshot | 89 fail |
| A commit enters the queue only after its wait for predecessors | 11 fail |

## Measurements

`tests/benchmarks/correction_benchmark.py`, on the `s3` profile and a shared machine with 32 cores. Its load
varied more than any change below gains, so only the counts of bytes and requests compare well.

| Build, 512 sessions | Load average | Transactions/s | p50 | p99 | KB each | GETs each |
|---|---|---|---|---|---|---|
| 4 patches at a time | 25 | 558 | 722 ms | 1,041 ms | 44 | |
| 64 patches at a time; only changed manifests | 36 | 597, 673 | 651, 607 ms | 1,581, 1,018 ms | 44 | |
| The same | 75 | 420, 559, 399 | 789–1,108 ms | 1.6–2.3 s | 45–51 | |
| The same | 55–75 | 462, 612, 538 | 757–907 ms | 1.1–1.9 s | 43–48 | 1.14 |
| A patch first takes cached row groups | 55–75 | 635, 485, 557 | 700–874 ms | 1.2–1.7 s | 46–52 | 0.95 |

About 55 transactions share a commit, and the primary used under 2 cores. One row that 256 sessions update outside a block
takes 199 updates a second, and 226 in release 2 (one run each).

A commit among 32 takes 473 to 505 ms, as before. Three PUTs take about 360 ms. The rest is presumably the wait for the slot and for
the renewal of `lease` that are in flight, half a PUT each on average, which no change of locks can remove.
