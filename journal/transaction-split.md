# Splitting `Transaction`

**Problem.** `Transaction` had 34 public methods for locks, the catalog overlay, savepoints, metadata encoding, garbage and the
order of commits. The rule that nothing undecided reaches a client was enforced by seven waits in four files of `src/sql`, and by
three more cases in `commit`. T01, T90, T91, T98, R80, R81, W23, W60 and W90 were each a wrong or missing wait, and five of them
were found in the fix of another. Partition locks and key locks would have had to change every one of those places.

**Decision.**

| Part | Took over |
|---|---|
| `LockSet` | Two sets of names, and the check of their validity. A `LockTarget` has a kind, in place of the invented schemas `pg_namespace` and `pg_authid`. A partition or a key is a further kind |
| `WriteSet` | The overlay. It is a value, so a savepoint copies it |
| `CommitDependencies` | Three containers keyed by table, now one, and every wait. A caller passes a `Reply`, and one table of requirements decides |
| `PreparedCommit`, `ProposedCommit` | The phases of a commit. Each is the only way to the next |

Three call orders that comments stated are gone. `confirm_locks` "after a statement has succeeded" is part of the reply of a write.
`wait_for_visible_definitions` "follows a `commit` that changed nothing" is part of `commit`, with the read of the log and the wait for
unknown outcomes, which only `SessionTransaction` made before. "The caller has locked each name" is asserted at each commit.

**Rejected.**

- One wait in the server, directly before each message. A read must wait *before* it takes its snapshot, because the predecessor's
  changes of other tables must be in it (R81). So there is one function, but two times at which statements call it.
- Awaiting all predecessors before every reply. That is the simplest rule, but W22 measured it: 31 commits in place of 536. It also
  reverses W60.
- A mutable `WriteSet` for callers. Creating a table needs an ID, and dropping one makes garbage, so each change goes through
  `Transaction`, which also asserts that none follows the commit.

**`install_partition_content`.** The exchange checked the incoming rows and adopted both contents in one function. It is now two calls
of one function that checks columns, key and bounds, adopts the content and builds missing indexes. A later CHECK or UNIQUE constraint
then applies to both directions of an exchange, and to ATTACH and RESTORE, by one addition.

**For partition and key locks.** `CommitDependencies::predecessors_` is keyed by table, and `ProposedCommit` releases the relation locks
of proposed versions. Those two places and `Transaction::open_table` change; no caller in `src/sql` does, unless it reads by key.
