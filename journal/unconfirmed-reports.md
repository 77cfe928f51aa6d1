# Reports without a reproduction

Model-run tests saw each of these once, or inferred it from the code. Each was then tried, unless it says otherwise. One that repeated has an ID in [the list of bugs](bugs.md).

## Fixed

| Subject | IDs |
|---|---|
| The log and backups | F107, F713, H801, J104, J504, K101 to K104, Z101, Z102 |
| Locks and restarts | F119, G101, G102, K203, K503 |
| Queries and sequences | G301, G302, K201, K202, K204, Z302, Z303 |
| Definitions | F413, G304 to G306, H705, K305, K306, Z301 |
| History and erasure | F602, F603, F614, J301, K302 to K304, K307, K308, K310, K311 |
| Dumps and import | F810, F811, F814, G503, G504, K301, Z401, Z403, Z404 |
| Memory and limits | F901, F908, F909, F914, K501, K502 |

The two conditionals whose unselected branch GCC 14.3 could have evaluated unsafely are rewritten.
G103, G201, H202 and K309 repeated too; [the list of bugs](bugs.md) has their state.

## Did not repeat, or equal PostgreSQL

- `SET id = id + 10` beside an insertion of row 11; two insertions of a parent that has only a unique key; an upsert that moves a referenced row.
- A `CHECK` or default that casts to an enum, beside `DROP TYPE` or a rename; a `CHECK` after a change of an array's type.
- `pg_advisory_unlock` in `RETURNING` after a wait; `pg_try_advisory_lock` after `OR`; `currval` through a portal with a row limit.
- A restore with domains and generated columns; a restored sequence that an unrelated column owns.
- `fenceline_erased_purges` while a replica cannot load a version.
- `pg_dump` of a partition with the name of a type; a negative count in a binary array.
- `pg_restore --clean` of a partitioned table reports one error, as in PostgreSQL, and restores everything.
- `lastval` after a restart for memory; a single candidate that loses the store while it has locks.
- 1,000 uses of a large enum fail with 53200 within the documented memory. A correlated `jsonb_agg` over 100,000 groups succeeds.

## Repeated, without a loss or a wrong value

| Report | Assessment |
|---|---|
| Sequence values are skipped after a wait, in an unused subquery, or after a rolled-back `ALTER SEQUENCE` | Gaps only; documented |
| Another session's `nextval` precedes an uncommitted `RESTART` | Documented |
| `ATTACH` accepts an identity after its sequence was set back by hand | The user has declared it unused |
| `CREATE TABLE AS` gives 23502 for a NULL under a `NOT NULL` domain | An exchange relies on that proof |
| `INSERT` into a default partition by name fails with 54001 beyond 10,000 gaps | The limit on conditions; the parent accepts the row |
| `GRANT` on an empty schema's tables delays `DROP USER` | The wait is documented, and its error names the blocker |
| `'allballs'`, `'1-0.5'::interval`, `'_varchar'::regtype`, the year 294276 and `SET a[1]` are refused | Clear errors |
| `'1:02 1.25 days'` keeps the fraction of the day, which PostgreSQL drops | The value is that of the text |
| A correlated `ORDER BY ... LIMIT 1` is slow for thousands of rows | Speed |
| `REPEATABLE READ` gives a false 40001 after 250,000 written keys | Documented; an exact answer needs an unbounded record of writes |
| A `LEFT JOIN` with a condition, or a `LATERAL` subquery, over a large JSON document fails with 53200 | See [Y402](bugs/bug-Y402-join-condition-loses-document-guard.md) |
| A sequence with a small range reserves few values for each commit | Speed |
| `export` omits generated columns | Documented |

## Only read

- A backup that ends in an open intent refuses later times with 40001. That is right, since the commit can precede them.
- A promotion above `--max-verified-size` does not check the history, and a replica can exit after a contested slot. The manual says both.
- A structure change discards a table's first index merge, and ascending keys can divide an index unevenly. Both only cost speed.
- A retired backup's lag stays until another connects. A replica logs nothing about an unusable cache directory.

## Not tried

- The cases in which PostgreSQL orders checks and actions otherwise, such as two foreign keys on one column with conflicting actions.
- Credentials from `role_arn`, web identity or a container; systemd; drivers over TLS; pgx, Npgsql and ODBC.
- A `setval` that fails with 40001 after an unknown outcome may still take effect. A replica with a slow clock may not await a pending commit in `AS OF` a time.
- Behind a pooler, a client that learned a type between two migrations may have its binary value read as the last type; see [H202](bugs/bug-H202-type-change-behind-pooler.md).
- Import does not seem to detect the stale files in a directory with `_committed_*` markers, or one file under two hard links.
- A lost manifest that returns during a search for orphans; a transfer in a lost history segment; the duration of that search at full size.

## Seen, and not examined

- `VACUUM ("full")` with a quoted option does nothing. `verify` names no remedy for a lost `identity`.
- A default loses its trailing spaces after changes from `text` to `char(n)` and back. `ALTER TABLE ONLY ... DROP DEFAULT` also drops a partition's own default.
- A clone gets an exhausted sequence after a later `setval` to the limit. A restore does not skip the values from an uncommitted `RESTART` of its own transaction.
- `nextval` beside `unnest`, and `(SELECT lastval())` in a multi-row `VALUES` with a serial column, differ from PostgreSQL.
- A term such as `6 / s.x > (SELECT 1)` in the condition of a `MERGE` can fail for an unmatched row. A correlated subquery `IN` 300 computed items fails with 53200.

## Suspected, and not examined

These come from the tests of release 4's last fixes.

- Purges: a compaction may lose a source table. So may an `UPDATE` that moves received rows to another partition, without a history. A store error in an exchange may let a purge end an unrelated history. A purge may miss the receivers of an included parent.
- Backups: `--follow` may miss a source that was replaced at equal length. A run may never end while its log writes fail. A backup without `lease` cannot be continued.
- Import: one that outlasts the retention may not resume. One into a parent skips the files of a dropped, detached or exchanged partition. The check of each batch selects commits by time, so it may miss one that was dated before the import's start and became visible after it.
- Clients: ActiveRecord 6.1 cannot connect (`regprocedure`). Parts of Sequelize, Sequel and DBD::Pg fail. Behind PgBouncer, JDBC keeps 0A000 and pgx 4 gets 26000 after a type change.
- SQL: two calls of `nextval` in `VALUES`, `MERGE` or an upsert can number the rows in another order. A guarded subquery beside a sorted `currval` can fail. A detached partition loses its constraint mode. `LIKE` of a restored partition keeps its bounds.
- Proxy (B105): under faults, one autocommit `INSERT` on the write port got 25006 instead of being repeated. A model-run test saw it once.
- Memory: reads got 53200 beside many lock waiters at 64 MiB. The counters of dropped sequences are never freed.

## Lost

V261, V262, V321 to V324 and V351 were found on a branch that no longer exists. Nothing is known of them, except that V321 was a remainder of V231, and may be F805.
