# Sessions: plan validity, former primaries, users and the grammar

## A plan depends on the definition, not on its version

Every partition change increases a table's definition version, and the partition job changes popular tables. Keying plans by that version would make each session plan again after each change, at 150 µs or more on the general path. The version is also an unsafe key within a transaction: after a rollback, another change can receive the same number with other columns.

So a plan holds its tables' IDs and `TableDefinition`s, and takes partitions from the snapshot of each execution. The check has two levels:

1. The snapshot's position equals that of the last check, and the transaction has not written: nothing to do.
2. Otherwise each name is resolved again, the definitions are compared by value, and the privileges are checked.

With a planner that does nothing, on a loaded AMD EPYC, the session costs 0.72 µs for Bind, Execute and Sync of a prepared statement, and 1.04 µs when the statement is first found by its text. `SET fenceline.min_lsn = N` costs 2.7 µs including its parse, so it has no special path.

## A session on a former primary

A client that connected with `target_session_attrs=read-write` expects current reads, and most drivers ignore a later `in_hot_standby` message. Once its server has lost the lease, there were three options:

| Option | Fault |
|---|---|
| Continue as a standby | Stale reads that the client cannot detect |
| Fail each read, or close the connection | A retry on the same connection never succeeds, or a lapse of one renewal disconnects every client |
| Treat each read as `read_consistency = 'latest'` | One round trip to the new primary for each read |

We chose the third. Reads fail with 40001 while there is no primary, and are current once there is one.

## Reads in a transaction that has written

A transaction's changes are mutable state beside the snapshot. A cursor that resolved its tables at the first FETCH would see changes made after its DECLARE. Therefore such a read starts when it is bound, and then drops its pointer to the transaction, which also lets a `WITH HOLD` cursor outlive it.

A locked table can include another transaction's undecided change. A write that returns no rows and reads no other table builds on it without waiting, so that writers of one table share log slots. Every read, every `RETURNING`, every write that reads a second table and every error of a write waits for that decision first. Without the wait for a second table, a statement could see half of a two-table commit.

## Users and schemas

They are one protobuf value in a one-row table that no statement can name. A separate object kind would have needed its own cases in commit, replay, checkpoints, collection and verification. The cost is that each change rewrites all users, hence the limit of 10,000. Each server keeps the decoded value outside the object cache, so that a login needs no store request.

Locks are exclusive, so `CREATE TABLE` does not lock this table: that would serialize all creations. A concurrent `DROP SCHEMA` can therefore miss a new table, which then stays reachable by its qualified name.

## The grammar

Boost.Spirit X3 runs over the lexer's tokens instead of characters, so quoting, comments and keywords exist once. The terminals are ordinary functions of `TokenCursor`, compiled once, and nodes are filled by small actions instead of attribute propagation. The terminals record the furthest token that failed to match, which gives the position of a syntax error without expectation points.

One bug came from ordered choice: after a malformed `ADD PARTITION p FOR ...`, the parser tried `ADD COLUMN` with a column named `partition` of type `p`, and reported an unknown type. A negative lookahead fixed it.
