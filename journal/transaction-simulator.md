# The simulator of transactions

**Problem.** `tests/simulator` only models transactions, and `src/transaction` had one unit test, of spill files. Its races (T01 to
T03, T90, R80, R81) were found on real clusters, where one commit timeout takes 30 s. Partition locks and key locks need a
faster search.

## Design

| Choice | Reason |
|---|---|
| Clients drive the real `Session`, not `Transaction` | Most of those bugs were a statement that chose the wrong wait. A driver of `Transaction` would repeat that choice, and test its own copy |
| The real `ProtocolNode`, not a scripted `CommitLog` | Unknown and late outcomes then arise as in production. A script would have had the assumption that caused T140 |
| A planner for six statement texts | DuckDB has threads. The plans still use `TableScan` and `modify_rows`; DDL and COPY need no planner |
| The virtual time of `tests/pool_simulator`, and one more `--wrap` for the compute threads | No switch or clock parameter enters production code |
| The order of commits comes from the log | No search over serial orders is needed. A reply is right if some committed position within its statement explains it |

A seed simulates 20 s with 2 to 8 clients, about 70 commits and 300 checked replies, in about 0.1 CPU seconds. Three processes
printed identical traces for 30 seeds.

## What it found

- [T140](bugs/bug-T140-retry-acknowledges-unconfirmed-write.md).
- In 2 of 8,000 seeds, a takeover happened during the wait for unknown outcomes, which was the only wait that no check of the locks
  followed. The reply was right for a position before the takeover, but `fenceline_commit_lsn()` then named a commit of the successor
  that `lease` did not record. Such a transaction now fails with 40001, like any lock holder after a takeover.

With both fixes, seeds 1 to 8,000 pass: 560,000 commits, 2.4 million checked replies, 36,000 deadlocks, 13,000 takeovers, 8,800
failed uploads and 6,800 unknown outcomes.

## What it detects

`tests/unit/transaction_simulator` plants ten defects in the simulated servers. In addition, each of these changes was made to the
production source, one at a time:

| Change | Failing seeds |
|---|---|
| Rows await no predecessor | 68 of 100 |
| A row count awaits none | 59 of 100 |
| An error awaits none | 83 of 100 |
| Rows await only those of open tables (R81) | 8 of 100 |
| A commit ignores a rolled-back table (T90) | 2 of 100 |
| A commit ignores an unchanged table | 2 of 1,000 |
| A durable commit is no predecessor (R80) | 47 of 100 |
| No wait for unknown outcomes (R80) | 20 of 100 |
| A proposal releases all locks (T01) | 58 of 100 |
| Locks survive a takeover (T02) | 5 of 100 |
| A commit without changes reads no log (T02) | 4 of 1,000 |
| Locks survive a late commit (T03) | 7 of 1,000 |
| No deadlock detection | 74 of 100 |
| Only deadlocks of two are detected | 9 of 100 |
| `ROLLBACK TO` keeps the garbage | 57 of 100 |
| `InsertBuffer` checks no stored key | 54 of 100 |
| An exchange checks no bounds | 35 of 100 |
| No wait for visible definitions (T91) | 0 of 1,000, until `run_definition_simulation` added DDL without effect. It is now a planted defect |

Two wrong guesses showed only in this table. Uniformly random statements did not reach R81 in 100 seeds: it needs a write, a savepoint, an INSERT
behind a proposal, a rollback and a read. The workload now favors that sequence. And T03 passed 1,000 seeds while a reply could use
any position since the last *acknowledged* commit, because a late commit is never acknowledged. The lower bound now includes the
server's own position.

The 100 seeds of `ctest` miss the rarest rows, so run 10,000 after a change of this layer.

**Not simulated.** Changes of users, a write that reads another table, closed connections, cursors,
crashes, the stream, tables of more than one block, and races between threads within one step. The cluster tests cover those.
