# Promises

This list is model-written from the brief and the documents; a source's lower-case `.md` file was in `docs/` when the promise was made, and long headings are shortened.

In each table, release 1's promises (`2fe5d90`) come first, with that release's headings. They end at BRF-7, DUR-11, ERR-8, TKO-17, CCH-9, TXN-9, SQL-11, DDL-7, CPY-13, CLI-5, SEC-10, LIM-7, OPS-16, MON-5, EMU-7. Later rows are additions since then, and name the promise that they change.

## The brief

| ID | Promise | Source |
|---|---|---|
| P1 | "A structure change counts as saved only once the primary acknowledges it. By then its definition and every file it references are readable in the store." | brief: Promises |
| P2 | "Each query reads exactly one definition version and only blocks belonging to that version." | brief: Promises |
| P3 | "A replica that has replayed past a change answers with the new definition, or refuses with a retryable error. It never answers with the old definition." | brief: Promises |
| P4 | "Replicas never write or delete shared objects. Only their lag may grow." | brief: Promises |
| P5 | "After a primary crash and takeover, each table is entirely the old version or entirely the new one on every server." | brief: Promises |
| BRF-1 | With a 3 s upload of a 2,000-partition map and 50 ms of lag, no replica acts on the change too early. | brief: Failures |
| BRF-2 | After a change, 40 replicas' definition checks stay within the store's 3,500 requests/s. | brief: Failures |
| BRF-3 | A dropped partition's cached blocks are never served under a recreated one of the same name. | brief: Failures |
| BRF-4 | Replicas neither use nor wait forever on a crashed primary's half-written versions. | brief: Failures |
| BRF-5 | 40 replicas serve 9,000 partitioned tables (250 TB) through 600 hourly adds, drops and swaps, and never copy data. | brief: user |
| BRF-6 | Definitions and maps are immutable versioned objects; each log entry names its version. | brief: Design family |
| BRF-7 | One primary and 40 replicas serve 18,000 queries/s over 4 MB blocks, on a store with latency, rate limits and delayed listing. | brief: user |

## Durability, ordering and freshness

| ID | Promise | Source |
|---|---|---|
| DUR-1 | P1 and P5 cover every transaction (DDL, rows, COPY, many tables), given a store that keeps what it confirms, with read-after-write and atomic conditional writes. | guarantees.md: Promises, Limits |
| DUR-2 | A statement reads all tables at one position that existed, not after the server's. | guarantees.md: Promises |
| DUR-3 | No answer is older than `fenceline_replay_lsn()` before it. | guarantees.md: Promises |
| DUR-4 | A server's position never decreases, across restarts too; LSNs follow real time. | guarantees.md: Promises |
| DUR-5 | Concurrent writers of a table all take effect, each once. | guarantees.md: Promises |
| DUR-6 | No query waits for an upload; no replica delays a change. | guarantees.md: Promises |
| DUR-7 | A read sees at least `fenceline.min_lsn`, or gets 40001 after `replay_timeout`. | sql-reference.md: Settings |
| DUR-8 | A `latest` read sees every change acknowledged before it, whatever the clocks do. | guarantees.md: How fresh a read is |
| DUR-9 | So does a session that has seen its server as primary, unless all three of its clocks advance under 90% of a standby's. | guarantees.md: Limits |
| DUR-10 | A running statement finishes on its version; past retention it may get 40001, never fewer rows. | guarantees.md: Limits |
| DUR-11 | A replica paused inside a change to two tables shows all of it or none. | guarantees.md: Tests |
| DUR-12 | A default read on a replica or standby sees every change acknowledged `--max-staleness` (30 s) before it started, unless the server and all candidates that it knows have lost the store. | guarantees.md: How fresh a read is, Limits |
| DUR-13 | A server unconfirmed for `--max-staleness` fails `/ready`, refuses logins (57P03) and statements (40001), and resumes by itself; running statements and cursors finish; 0 is unlimited. | protocol.md: Bounded staleness |
| DUR-14 | Pauses and suspensions count as staleness; a delayed answer confirms only its probe's send time; after a clock jump, statements wait up to 1 s. | protocol.md: Bounded staleness |
| DUR-15 | A follower applies a streamed slot only once it is durable, and verifies each object, also one built from a delta; the old version is never a fallback. | protocol.md: The stream |

## The meaning of each error

| ID | Promise | Source |
|---|---|---|
| ERR-1 | A change reported as failed is never seen; an unknown one is decided once for all servers. | guarantees.md: Promises |
| ERR-2 | 40001: nothing changed; discard received rows and retry. | guarantees.md: Errors |
| ERR-3 | 25006: nothing changed; the server is not, or no longer, the primary. | guarantees.md: Errors |
| ERR-4 | 57P01: nothing changed; the server is stopping. 57P03 on connecting: catching up or stopping. | guarantees.md: Errors |
| ERR-5 | A connection lost before COMMIT was sent changed nothing. | guarantees.md: Errors |
| ERR-6 | After 08007 or a loss in COMMIT, what is absent after a later commit to that table never appears (except an autocommit statement in transit). | guarantees.md: Errors |
| ERR-7 | An undecided slot write gives 08007 after 30 s; if it appears, earlier open transactions get 40001. | protocol.md: The outcome of a slot write |
| ERR-8 | An unreadable version or map page gives 40001 on that table only, and recovers. | guarantees.md: Tests |
| ERR-9 | 40001, and 57P03 on connecting, also mean that the server is cut off. Changes ERR-2 and ERR-4. | guarantees.md: Errors |
| ERR-10 | From its third consecutive 40001 on, a connection gets the error after 3 to 96 ms. | caching.md: Admission control |

## Takeover, store outages and collection

| ID | Promise | Source |
|---|---|---|
| TKO-1 | A standby takes over after a silent `--lease-period`, if store requests take under a third of it; replicas keep answering. | protocol.md: Takeover; guarantees.md: Limits |
| TKO-2 | A frozen primary that resumes causes no acknowledgment, stale read or lost object. | guarantees.md: Tests |
| TKO-3 | Lost replies or a cut between candidates cause no takeover; a primary without the store causes exactly one. | guarantees.md: Tests |
| TKO-4 | A primary with a slot stuck for three periods (at least 5 s) releases the lease. | protocol.md: Takeover |
| TKO-5 | A starting server reads the log to its end before any query. | protocol.md: Takeover |
| TKO-6 | A forward wall-clock jump may give 25006, only until the next renewal. | guarantees.md: Limits |
| TKO-7 | With the store down nothing commits; replicas answer cached reads, else 40001; sessions that saw a primary always get 40001. | guarantees.md: Limits |
| TKO-8 | A stalled upload gives 40001 after 20 s; a switchover waits for it. | guarantees.md: Limits |
| TKO-9 | 40 cold replicas cause no 503; with half of all requests throttled, commits finish. | guarantees.md: Tests |
| TKO-10 | Garbage stays for `--retention` (restarted by a takeover), plus up to 1 h while read, if the garbage list is under 128 MiB. | protocol.md: Garbage collection |
| TKO-11 | After collection no orphan stays, if listings lag under 10 s, late uploads land within retention and no manifest is damaged. | protocol.md: Assumptions, Garbage collection |
| TKO-12 | Exchanged rows survive the drop and collection of the staging table. | guarantees.md: Tests |
| TKO-13 | A stopped replica catches up, also past log truncation, and refuses connections until then. | guarantees.md: Tests |
| TKO-14 | An intent ends on a failed upload or base, after 30 s, or at a takeover, and changes no table. | protocol.md: Commit |
| TKO-15 | A corrupt dropped manifest is logged and holds up collection for one more retention period (at least 10 s); its blocks become orphans. | protocol.md: Garbage collection |
| TKO-16 | At 256 MiB of listed garbage, commits fail with 54000 until collection makes room. | protocol.md: Garbage collection |
| TKO-17 | Without a primary, servers that have had a heartbeat together poll at most 650 times a second. | protocol.md: Takeover |
| TKO-18 | Cached reads continue through a store outage while every candidate answers; otherwise all servers refuse after `--max-staleness`, until the store returns. Changes TKO-7. | guarantees.md: Limits |
| TKO-19 | A store request without progress for 2 s is sent again on a new connection; requests use all addresses of the store, and avoid a failed one. Changes TKO-8. | deployment.md: Stores and bucket settings |
| TKO-20 | Slots and snapshots stay for `--retention`, up to 10 minutes, after their checkpoint; slow listings stop neither truncation nor collection. | protocol.md: Garbage collection; CHANGELOG.md |
| TKO-21 | A server deletes only keys of exactly its database's formats, with a valid lease; a prefix may hold other files and databases. | protocol.md: Garbage collection; storage-format.md: Objects |
| TKO-22 | Scans do not stall for many seconds after the loss of the primary. | CHANGELOG.md: Fixed |

## Caches

| ID | Promise | Source |
|---|---|---|
| CCH-1 | Bad bytes from a disk, peer or store never give a wrong answer. | caching.md: top |
| CCH-2 | The disk cache survives restarts; a corrupt, stale, full or foreign one causes only misses. | caching.md: Read path |
| CCH-3 | It exceeds its size only briefly, by about 1/64; by default scans displace no working set. | caching.md: Read path |
| CCH-4 | A silent or corrupt owner is bypassed; one out of quota gives 40001; none can fail a commit. | caching.md: The pool |
| CCH-5 | In an outage an uncached read gets 40001 after 4 s, or 7 s via an owner. | caching.md: The pool |
| CCH-6 | Reads share 85% of the request limit, which may rise 20-fold until the first 503; log, lease and uploads are not limited. | caching.md: Admission control |
| CCH-7 | Without quota, lookups wait at most 100 ms, metadata 200 ms and scans 30 s. | caching.md: Admission control |
| CCH-8 | Concurrent misses share one request; a joining replica takes about 1/N of the extents, and no others move. | caching.md: Read path, The pool |
| CCH-9 | Warming and hedging use only spare quota; `--warm-cache=false` stops warming. | caching.md: Warming, Hedged reads |
| CCH-10 | A lost, stale, corrupt or foreign residency plan, member list or announcement only makes reads slower; `residency-plan` may be deleted. | caching.md: The pool, New data; storage-format.md: Objects |
| CCH-11 | A key range has two owners in different zones; if a zone is killed, frozen or cut off, with the primary in it, no statement fails elsewhere. | caching.md: Ownership and zones; guarantees.md: Tests |
| CCH-12 | A disconnected replica keeps its ranges for `--ownership-grace-period`; a restart moves nothing, and loads only what has changed. | caching.md: Ownership and zones, Residency |
| CCH-13 | A join or drain causes no miss of resident data; a move survives the death of its source, its target or the primary. | caching.md: Moving ranges |
| CCH-14 | A late, slow, stalled, refilling or storeless owner is routed around as tabulated, and used again when it recovers. Changes CCH-4. | caching.md: Slow and failed owners |
| CCH-15 | The primary replans within seconds; ownership and popularity survive a takeover and a restart of all servers; a former primary cannot replace the plan. | caching.md: The plan |
| CCH-16 | Replicas load their part of the plan without misses, from peers where possible; a corrupt or deleted piece is loaded again; a full or failed disk pauses loading for 10 s. Changes CCH-8 and CCH-9. | caching.md: Residency |
| CCH-17 | Resident data takes up to 15/16 of `--disk-cache`, and staged data up to a fifth; staged data is released as tabulated. | caching.md: Read path, New data |
| CCH-18 | A staging table is warm when it is exchanged, also within its transaction; no change waits for a replica; `--warm-cache=false` turns fill and staging off. | caching.md: New data |
| CCH-19 | Scans and the fill send and receive at most `--background-rate`, and less while lookups are slow. | caching.md: Moving ranges |
| CCH-20 | A large scan takes one store request for each block and displaces no cached data; such scans queue, can be canceled, and yield their slot 1 s after their client stops reading. | caching.md: Scans |
| CCH-21 | Quota goes to the fill, lookups, hedges and scans in the listed order; a lookup's store read is sent up to three times, within 95% of the limit; `--hedge-share 0` sends it once. Changes CCH-6. | caching.md: Admission control, Hedged reads |

## Transactions, locks and cursors

| ID | Promise | Source |
|---|---|---|
| TXN-1 | Transaction control, chains and savepoints work as in PostgreSQL; DDL and user changes are transactional. | sql-reference.md: Transactions |
| TXN-2 | READ COMMITTED reads one position, taken at the start or once locked; neither level is serializable across tables. | sql-reference.md: Transactions |
| TXN-3 | REPEATABLE READ keeps its first position; a changed structure, or a write to a changed table, gives 40001. | sql-reference.md: Transactions |
| TXN-4 | Readers take no locks; writers lock the table until commit; a deadlock gives 40P01. | sql-reference.md: Transactions |
| TXN-5 | ROLLBACK TO keeps locks, unless the savepoint precedes the first write. | sql-reference.md: Transactions |
| TXN-6 | A client stalled 2 s past `statement_timeout` is disconnected, releasing its locks. | sql-reference.md: Transactions |
| TXN-7 | FOR UPDATE and FOR SHARE take the writer's lock, and fail on a replica or in a cursor. | sql-functions.md: Statements |
| TXN-8 | A cursor reads its DECLARE's versions to the end and delays no change; prepared statements are replanned after DDL. | sql-reference.md: Cursors |
| TXN-9 | WITH HOLD, forward FETCH and MOVE, PREPARE, DEALLOCATE and DISCARD ALL work; VACUUM, ANALYZE and CHECKPOINT do nothing. | sql-reference.md: Cursors |
| TXN-10 | `statement_timeout` and cancel requests end every wait before a commit is proposed (57014), and `lock_timeout` limits every lock; a proposed commit runs to its end. | sql-reference.md: Transactions; CHANGELOG.md: Fixed |
| TXN-11 | A client that closes loses its statement, transaction and locks within 2 s; one whose machine is silent, after 8 s. | sql-reference.md: Transactions |
| TXN-12 | At either isolation level, users, privileges and system catalogs come from the server's newest position. Changes CLI-2. | sql-reference.md: Transactions |

## SQL results

| ID | Promise | Source |
|---|---|---|
| SQL-1 | Listed statements and functions give PostgreSQL 18's values, types, names and SQLSTATEs (C collation), except the listed differences. | sql-functions.md: top, Differences |
| SQL-2 | Unsupported SQL is an error (0A000, 42601, 42883), never a different answer. | sql-functions.md: top; CONTRIBUTING.md: Conventions |
| SQL-3 | The 14 column types work under their aliases; text is UTF-8 and sorts bytewise. | sql-reference.md: Column types |
| SQL-4 | `numeric` is exact with PostgreSQL's scale; no NaN; `sum` and `*` past 38 digits may give 22003. | sql-functions.md: Numerics |
| SQL-5 | CASE, `coalesce` and FILTER guard their operands, except subqueries. | sql-functions.md: Differences |
| SQL-6 | The lookup path and the general engine give the same rows. | lookup-path.md: top |
| SQL-7 | An outdated index summary hides no row. | storage-format.md: Index summary |
| SQL-8 | Listed settings take effect; a value that cannot be honoured, or an ambiguous date, is an error. | sql-reference.md: Settings |
| SQL-9 | Buffered INSERTs check constraints at once, and are written before any other statement. | sql-reference.md: Large and small writes |
| SQL-10 | ON CONFLICT on the primary key, UPDATE FROM, DELETE USING, RETURNING with `old.` and `new.`, and MERGE (without RETURNING) match PostgreSQL. | sql-functions.md: Statements |
| SQL-11 | A lookup that is too large, inexact or failing goes to the general engine, decided for each execution. | lookup-path.md: Executions |
| SQL-12 | Joins, subqueries, expressions, aggregates, windows and pages that keys bound run as lookups, with the rows of `fenceline.enable_lookups = off`. Extends SQL-6. | lookup-path.md: top |
| SQL-13 | A fragment reads the manifests of its statement's version; if its owner declines or fails, the asking server evaluates it. | lookup-path.md: Fragments |
| SQL-14 | `EXPLAIN` shows the lookup plan, with or without `ANALYZE`. | lookup-path.md |
| SQL-15 | Owners aggregate a report by block; a repeated report reads only new blocks, and checks privileges each time; volatile, clock and session functions prevent this. | caching.md: Reports |
| SQL-16 | Order-dependent aggregates, `ARRAY`, `DISTINCT ON`, `LIMIT` and windows follow a sorted subquery, a sorted or correlated `UNION ALL`, and correlated `VALUES`; `ON CONFLICT ... RETURNING` follows the insertion. | sql-functions.md: Differences; CHANGELOG.md: Fixed |
| SQL-17 | The SQL corrections of the changelog hold: `LIMIT` before a filter or join, volatile calls, guarded divisions and `IN` lists, array joins, -0, correlated `ROLLUP` and recursion, and prepared `timestamptz` literals. | CHANGELOG.md: Fixed |
| SQL-18 | An index lookup finds every row, through rewrites, merges, exchanges and background rebuilds. Replaces SQL-7. | storage-format.md: Index; guarantees.md: Tests |

## Partitions and DDL

| ID | Promise | Source |
|---|---|---|
| DDL-1 | Listed DDL has PostgreSQL's results, tags and SQLSTATEs; a primary key includes the partition column. | sql-reference.md: Tables and indexes |
| DDL-2 | ADD COLUMN rewrites no rows; a volatile default needs an empty table. | sql-reference.md: Tables and indexes |
| DDL-3 | DROP COLUMN drops its indexes, and refuses key and partition columns. | sql-reference.md: Tables and indexes |
| DDL-4 | A range holds `a <= value < b`; overlapping or empty bounds give 42P17, a row without a partition 23514. | sql-reference.md: Tables and indexes |
| DDL-5 | EXCHANGE swaps rows with an unpartitioned table of equal columns and key, checks bounds (23514) and copies no block. | sql-reference.md: Tables and indexes |
| DDL-6 | A lookup sees the table before or after the whole hourly job; an exchange alone is safe to repeat. | getting-started.md: The hourly job |
| DDL-7 | Partition names are scoped to their table; LIKE copies no partitioning; names are truncated to 63 bytes. | sql-reference.md: Tables and indexes, Limits |
| DDL-8 | Each partition has one index for each indexed column, which an exchange carries along. | storage-format.md: Index |

## COPY, import and export

| ID | Promise | Source |
|---|---|---|
| CPY-1 | COPY takes text, CSV and binary with the listed options, LF or CRLF and a BOM; omitted columns get defaults. | sql-reference.md: COPY |
| CPY-2 | A bad row fails the whole COPY, naming line and column; `COPY table TO` leaves the cache unchanged. | sql-reference.md: COPY |
| CPY-3 | Import is one transaction: an error changes nothing, and a loss in commit is reported as unknown. | import-export.md: Import |
| CPY-4 | `--partition` replaces one existing partition, and needs at least one row. | import-export.md: Import |
| CPY-5 | Columns match by normalised name; an extra one is an error unless ignored; a missing one is defaulted and reported. | import-export.md: Import |
| CPY-6 | Import rounds numerics, but never discards a time of day or UTC offset. | import-export.md: Import |
| CPY-7 | Errors name file, line, column and cause; key and partition errors give values. | import-export.md: Import |
| CPY-8 | CSV encodings, headers, delimiters, NULLs, numbers and dates are read as tabulated. | import-export.md: CSV |
| CPY-9 | Ambiguous numbers or dates follow the file's unambiguous ones or are refused, except `1.234` in a comma file for three decimals. | import-export.md: CSV |
| CPY-10 | Two-digit years, currency signs, serial dates, keyless totals and records over 16 MiB are errors. | import-export.md: CSV |
| CPY-11 | Parquet is detected by magic; nested types, sub-microsecond times and inexact integers are errors. | import-export.md: Parquet |
| CPY-12 | An export holds one version, appears only when complete, and replaces a file only with `--overwrite`. | import-export.md: Export |
| CPY-13 | Exported CSV has a header and PostgreSQL's text; Parquet has zstd, page checksums and logical types; a replica can serve either. | import-export.md: Export |
| CPY-14 | Import recognizes gzip and zstd by content, and reads pipes and `-`; a truncated compressed stream is an error. | import-export.md: Import |
| CPY-15 | Import reads every file below a directory, except empty ones and names that start with `.` or `_`; it refuses Delta Lake and Hudi tables. | import-export.md: Import |
| CPY-16 | A column that the file lacks takes its value from a directory such as `region=us`, unless it is ignored. Changes CPY-5. | import-export.md: Import; CHANGELOG.md: Upgrade steps |
| CPY-17 | `--no-header` and `--columns` read files without a header; an unnamed first column of row numbers is skipped. | import-export.md: CSV |
| CPY-18 | CSV with two readings is refused (backslashes, unquoted `\N`, `NULL` or `NA`, blank rows), as is text after a closing quote. Changes CPY-8. | import-export.md: CSV |
| CPY-19 | `--escape backslash` reads the files of MariaDB, MySQL and `COPY`'s text format. | import-export.md: CSV; CHANGELOG.md: Added |
| CPY-20 | Import refuses fractions of a microsecond, Parquet intervals, periods and unknown extension types, and a zone other than UTC for `timestamp` or `date`; `INT96` is an instant; a named `RangeIndex` is a column. Extends CPY-11. | import-export.md: Import, Parquet |
| CPY-21 | An exported file imports as exactly the same rows without options; `--spreadsheet` instead keeps text from being evaluated as a formula. | import-export.md: Export |
| CPY-22 | `import --partition` prints the partition's row counts before and after. | import-export.md: Import |
| CPY-23 | `import --partition` refuses fewer than half of the partition's rows without `--allow-shrink`. | import-export.md: Import |
| CPY-24 | Import refuses any file of a table with a transaction log, and a file that is included twice. Extends CPY-15. | import-export.md: Import |
| CPY-25 | Early Parquet dates and timestamps in the hybrid calendar of Spark and Hive are converted or refused. | import-export.md: Parquet |
| CPY-26 | `1.234` is ambiguous with any delimiter, except in an exported file. Changes CPY-9. | import-export.md: CSV |

## Clients and catalogs

| ID | Promise | Source |
|---|---|---|
| CLI-1 | psql, pgbench, psycopg 2 and 3, SQLAlchemy, asyncpg, JDBC and node-postgres work unchanged for the listed features; `pg_dump` does not. | clients.md: top |
| CLI-2 | Listed catalogs and functions show the statement's snapshot with its own changes, read-only. | clients.md: System catalogs |
| CLI-3 | `information_schema` shows the tables on which the user has a privilege. | clients.md: System catalogs |
| CLI-4 | An OID is equal on all servers and survives a rename, barring hash collisions. | clients.md: Differences |
| CLI-5 | Protocol 3.2 is negotiated down to 3.0. | sql-reference.md: Not supported |
| CLI-6 | A pipeline's replies up to a Sync do not wait for its next statement. | CHANGELOG.md: Fixed |
| CLI-7 | The printed libpq and HAProxy configurations avoid dead and stale replicas, and find the primary. | load-balancing.md |

## Security and privileges

| ID | Promise | Source |
|---|---|---|
| SEC-1 | Login always needs SCRAM; with a certificate TLS is required; without one a server listens only on loopback. | operations.md: Security |
| SEC-2 | Peers use TLS 1.3 with the bucket's key; another database's server cannot connect. | caching.md: The pool |
| SEC-3 | HTTP beyond loopback needs TLS and a password; `/health` and `/ready` need no password. | operations.md: Security |
| SEC-4 | SQL reaches no file and no network address. | operations.md: Security |
| SEC-5 | Only superusers manage users and schemas, except one's own password; passwords are stored as verifiers. | sql-reference.md: Schemas, users |
| SEC-6 | Creating a table needs CREATE (no default); altering, dropping or granting needs ownership (an exchange, of both); rows need ownership or a grant. | sql-reference.md: Schemas, users |
| SEC-7 | DROP SCHEMA and DROP USER wait for transactions that created dependents. | sql-reference.md: Schemas, users |
| SEC-8 | A non-loopback `http://` store is refused without `--allow-plaintext-store`. | deployment.md: Configure and start |
| SEC-9 | The shipped policies suffice; a replica needs only GetObject and ListBucket. | deploy/*-policy.json |
| SEC-10 | Credentials follow the listed order and, except variables, are reloaded; a failed reload keeps the old ones. | deployment.md: Credentials |
| SEC-11 | Privileges are checked when a statement starts and after a lock wait, also in bound portals; an open cursor keeps its access; a dropped user gets 28000. | sql-reference.md: Schemas, users |
| SEC-12 | Without `SELECT`, a constraint violation shows no key values. | sql-reference.md: Schemas, users |
| SEC-13 | Servers, the emulator and `cluster up` create files that only their owner can access; a cluster's store secrets are random, an existing cluster's from its next `cluster up`. | operations.md: A local cluster; CHANGELOG.md |
| SEC-14 | HTTP on loopback answers 403 to a foreign `Host`. | operations.md: Security |
| SEC-15 | The prefix in `--store` is literal; one with a listed character or segment is refused. | deployment.md: Stores and bucket settings |
| SEC-16 | Each write requests `--store-encryption` and `--store-kms-key`. | operations.md: Options |

## Limits and memory

| ID | Promise | Source |
|---|---|---|
| LIM-1 | Past each tabulated limit the statement fails with its SQLSTATE (54000, 54001, 54011, 53100) and the session continues. | sql-reference.md: Limits |
| LIM-2 | Excess connections get 53300; an oversized message or a 30 s login ends the connection. | sql-reference.md: Limits |
| LIM-3 | A server needs its caches (plus 768 MiB for versions) and about 2.5 times `--query-memory`. | operations.md: Memory |
| LIM-4 | A request past that shared budget gets 53200 at once; its session, logins and lookups continue. | operations.md: Memory |
| LIM-5 | Large writes spill to a file that no error or crash leaves behind; RETURNING stays in memory. | sql-reference.md: Large and small writes |
| LIM-6 | A slow reader suspends its own statement; load cannot delay the lease. | architecture.md: The path of a query, Threads |
| LIM-7 | The default memory budget and thread counts follow the control group's limits. | operations.md: Options, Memory |
| LIM-8 | `--query-memory` covers lookups, planning and `min` and `max` too; an idle connection keeps at most 16 KiB. | operations.md: Memory |
| LIM-9 | Statements that each fit wait for memory, with users taking turns; a restarted write takes effect once; none waits for idle, blocked or silent sessions. Changes LIM-4. | operations.md: Memory; guarantees.md: Tests |
| LIM-10 | One user holds at most 3/4 of the budget for large statements; logins and lookups below 16 KiB always succeed. | operations.md: Memory |
| LIM-11 | Many small statements, costly planning, long messages and large results do not delay lookups; long tasks yield their I/O thread. | CHANGELOG.md; architecture.md: Threads |

## Operator commands

| ID | Promise | Source |
|---|---|---|
| OPS-1 | `cluster up`, `status`, `start-node`, `switchover` and `down` work as tabulated; data survives `down`, which stops every process. | operations.md: A local cluster |
| OPS-2 | Arguments override variables, which override the file; an unknown key or invalid value stops the start. | operations.md: Options |
| OPS-3 | A candidate refuses a store without conditional writes or permissions; it can miss races under 5 ms. | guarantees.md: Limits, Tests |
| OPS-4 | SIGUSR1 finishes pending commits and hands over to a standby. | operations.md: Stopping |
| OPS-5 | SIGTERM and SIGINT refuse new work, give transactions 5 s, step down and exit. | operations.md: Stopping |
| OPS-6 | In a rolling restart, retrying multi-host clients see only 57P01, 40001, 25006 or a closed connection. | operations.md: Stopping |
| OPS-7 | `verify` lists orphans, and exits 1 on a missing or damaged object or slot; live, it must finish within retention. | operations.md: Checking and restoring |
| OPS-8 | `reincarnate` changes no table, is repeatable, and refuses a live primary or a missing slot. | protocol.md: Restoring |
| OPS-9 | A live copy is complete only if faster than retention; `verify` shows whether it is. | protocol.md: Restoring |
| OPS-10 | The tarball needs only glibc 2.28 and zoneinfo; a server joins with bucket and credentials alone (S3 and systemd untested). | deployment.md: top, Install |
| OPS-11 | The unit runs unprivileged and restarts on failure. | deploy/fenceline.service |
| OPS-12 | `make demo` and `make test` need only x86-64 Linux, make and a conda client, without root. | README.md: top |
| OPS-13 | Every released format keeps opening; an unknown version is refused by name. | CONTRIBUTING.md: Conventions; storage-format.md: Envelope |
| OPS-14 | The bucket holds all state; IDs are never reused; blocks are standard Parquet in key order. | storage-format.md: Objects, Block |
| OPS-15 | The commands of the two guides run as printed. | getting-started.md: top; deployment.md: top |
| OPS-16 | A restored or copied bucket is usable after `reincarnate`, run before any server starts; it gets a new incarnation and peer secret. | protocol.md: Restoring |
| OPS-17 | A rolling upgrade from release 1 (replicas, standbys, then the primary) gives right answers or a clear refusal, and loses nothing, also if the migration is killed at any step. | CHANGELOG.md: Upgrade steps; guarantees.md: Tests |
| OPS-18 | A server reads all rows of format 1. The primary migrates each indexed table, continues after a restart, keeps the definition version, fails no REPEATABLE READ transaction, and makes the old objects garbage. | storage-format.md: Format 1 |
| OPS-19 | Release 1 refuses to read or change a table of format 2, and names `format_version=2`. | storage-format.md: Format 1 |
| OPS-20 | A server never writes to, or answers from, a history that is not the bucket's: on the tabulated evidence it exits with status 3, which the unit does not restart. Changes OPS-11. | protocol.md: Restores, copies and gaps |
| OPS-21 | `serve`, `verify` and `reincarnate` refuse an incomplete copy and a log with a gap; `--accept-loss-at-lsn` gives up missing slots or objects. Changes OPS-8. | operations.md: Checking and restoring; CHANGELOG.md: Fixed |
| OPS-22 | A running database can be copied in the documented order; an accepted copy has every commit up to its lease renewal. Changes OPS-9. | operations.md: Checking and restoring; protocol.md: Restores, copies and gaps |
| OPS-23 | A candidate creates `identity` only if no other key of a database exists; after `reincarnate`, an old server's slots and uploads cannot collide with new ones. | protocol.md: Restores, copies and gaps |
| OPS-24 | A store that is non-atomic for 1 ms passes under 1 start in 1,000; a refusal stands until `store-refusal` is deleted; a permanent store error ends start-up with its cause. Changes OPS-3. | deployment.md: Stores and bucket settings; protocol.md; CHANGELOG.md: Fixed |
| OPS-25 | MinIO, SSE-KMS, versioning and Object Lock work with the tabulated settings. | deployment.md: Stores and bucket settings |
| OPS-26 | SIGHUP reloads the certificate and key, and keeps the previous pair if they are invalid; an invalid pair at start-up is an error. | operations.md: Stopping |
| OPS-27 | `fenceline_drain_replica` needs a superuser, returns once others hold and serve the ranges, survives a cancellation or takeover, is undone by a restart, and fails with 42704 or 55000. | operations.md: Adding and removing replicas |
| OPS-28 | `fenceline_set_refill(false)` stops refills and moves, and survives a takeover; a new replica, also from `cluster add-replica`, answers at once. | operations.md: Adding and removing replicas |

## Monitoring

| ID | Promise | Source |
|---|---|---|
| MON-1 | `/ready` is 200 once the server answers queries. | operations.md: Monitoring |
| MON-2 | The primary's status page shows followers, lag and store requests. | operations.md: Status page |
| MON-3 | Each log event is one JSON object on stderr; start-up errors are plain text. | operations.md: Log |
| MON-4 | Metrics and `fenceline.*` views mean what their tables say. | operations.md: Metrics and views; caching.md: Metrics |
| MON-5 | `fenceline.tables` and `fenceline.partitions` give versions, bounds, row counts and sizes; `pending_changes` lists exactly the open intents. | operations.md: Metrics and views |
| MON-6 | `/ready` is 200 only while the server answers queries; `fenceline_staleness_seconds` and `cluster status` show staleness. Changes MON-1. | operations.md: Monitoring |
| MON-7 | `fenceline.replicas` lists each follower that reported within 5 s, with `sql_address` and `zone`; it has every commit older than its `lag_seconds`. | load-balancing.md: List the replicas |
| MON-8 | `fenceline.cache` and the status page show what the pool should hold and holds, a few seconds late. | operations.md: Metrics and views |

## The store emulator and the benchmark's checker

| ID | Promise | Source |
|---|---|---|
| EMU-1 | The emulator serves the listed SigV4 operations, else 501; confirmed writes are synced; `replica` keys only read. | store-emulator.md: S3 API |
| EMU-2 | Profiles add the stated latency, rate limit and 5 s listing delay. | store-emulator.md: Profiles |
| EMU-3 | `stats` counts refused requests too; admin calls and fault rules act as tabulated. | store-emulator.md: Admin API, Fault rules |
| EMU-4 | The benchmark exits 1 on a wrong answer, a non-retryable error or 0.01% refusals, and 2 if unfinished. | benchmarking.md: top |
| EMU-5 | It rejects short, mixed, regressing and pre-`min_lsn` answers, and reads back each acknowledged change. | benchmarking.md: How answers are checked |
| EMU-6 | The history checker rejects each kind of violation of the guarantees' table. | guarantees.md: Tests |
| EMU-7 | A GET or HEAD of an absent key returns its longest-suffix alias; listings and deletions ignore aliases. | store-emulator.md: Aliases |
| EMU-8 | An ETag is the object's MD5; `s3-cold` slows objects unread for 10 minutes. | store-emulator.md: S3 API, Profiles |
| EMU-9 | With its secret set, the admin API needs it; an `Origin` header, or a foreign `Host` on loopback, gets 403. | store-emulator.md: Admin API |
| EMU-10 | The benchmark counts demand, hedge and fill requests apart, moves traffic to added months, and reports `availability` as tabulated. | benchmarking.md |

## Where the documents promise less than the brief, or contradict each other

Less than the brief:

1. 250 TB ran only with aliased blocks, 3 replicas and no sustained load; real data is 17.5 GB; Amazon S3 is untested (README.md: Limits; performance.md).
2. "Replicas never copy data", but sizing assumes pooled disk caches of 15 to 31% of it (performance.md: Sizing).
3. "Only their lag may grow", but healthy replicas also give 40001 for lack of quota (caching.md).
4. `--store-request-limit` is the cluster's rate in operations.md, but may be exceeded 20-fold until a 503 (caching.md).

Contradictions:

5. sql-reference.md says a session on the primary "never reads stale data"; guarantees.md assumes clocks.
6. After 08007, getting-started.md says to read `fenceline.partitions`; guarantees.md requires a commit to the table first.
7. "An exchange alone is safe to repeat" (getting-started.md) holds only with a reloaded staging table: EXCHANGE swaps back.
8. The rolling restart's errors (operations.md) omit 57P03 and 08007, and it advises a retry after a closed connection, whose outcome can be unknown (guarantees.md).
9. Unsupported SQL gives 0A000 in sql-reference.md and CONTRIBUTING.md, but also 42601 or 42883 in sql-functions.md, which lists different answers too.
10. A cursor reads "to the end" (sql-reference.md), but can get 40001 past retention (guarantees.md); operations.md omits that the extra hour ends at 128 MiB of garbage (protocol.md).
11. A writer locks "until it commits" (sql-reference.md), but releases on proposal, so the next can get 40001 (architecture.md); the READ COMMITTED row lists no 40001.
12. With a faulty cache owner "no statement fails" (guarantees.md), but a throttled one gives 40001 (caching.md).
13. A wrong answer exits with 1, but with 2 in the `archive` profile (benchmarking.md).
14. `identity` is "created once" (storage-format.md), but `reincarnate` replaces its contents (protocol.md).

Items 5, 10 and 11 now have the weaker of their two wordings. The stronger one conflicts with other promises:

- Item 5. A primary that was paused without any clock showing it has the same state as one that was not, so
  only a round trip reveals a takeover. `read_consistency = 'latest'` makes that trip and needs no clock. As
  the default, it would make every read on the primary wait for the store.
- Item 10. Objects cannot stay for a cursor without limit. The primary cannot tell a cut-off replica from a
  dead one, and a full garbage list refuses commits, whereas TXN-8 says that a cursor delays no change. Copying
  the result at DECLARE needs unbounded space. The cursor fails with 40001, and never returns fewer rows.
- Item 11. Holding the lock until the decision is possible, but allows a table one commit for each log write.
  [W22](bugs/bug-W22-lock-timeout-ends-group-commit.md) measured that: 31 commits instead of 536, and 157 lock
  timeouts in a program that works on release 1. The early release shows no uncommitted row. Its only
  visible effect is a retryable 40001 after the previous commit has failed. For the same reason
  `lock_timeout` does not end a commit that waits only for the log, even behind its predecessor's slot: the
  log may already be writing it, so 55P03 could be reported for a change that appears (TXN-10).

## Where the documents since release 1 promise less, or contradict each other

The list above describes release 1. This one describes the documents at `9e5ae55`. [The list of bugs](bugs.md) has what was fixed since, and what remains.

Weaker than release 1:

15. TKO-7: cached reads outlasted any store outage. Now one dead candidate during it stops every server after 30 s (guarantees.md: Limits), as does any outage during an upgrade (CHANGELOG.md).
16. LIM-3: the bound rose from 2.5 to 3 times `--query-memory` (restored by [M60](bugs/bug-M60-resident-size-exceeds-bound.md)), and transfers take up to 64 MiB more (caching.md: Residency). One user gets 3/4 of the budget instead of 7/8.
17. CCH-6 and CCH-9: warming used only spare quota. The fill now precedes lookups, with up to 80% of the reads; hedging is on by default, multiplies the requests of misses by 2.5, and may use 95% of the limit (caching.md).
18. CCH-8: "a joining replica takes about 1/N of the extents, and no others move" is removed, without another bound (caching.md).
19. OPS-13: a database whose prefix has `#`, `?`, `%`, `\` or `//` no longer opens, and must be copied. CHANGELOG.md omits the `.` and `..` segments and the outer spaces that deployment.md also refuses.
20. OPS-2 and OPS-15: a configuration with `--fetch-whole-blocks` or `--group-partitions` no longer starts; `fenceline_cache_prefetches_total` is removed (CHANGELOG.md).
21. SQL-1: forms that release 1 listed are now refused: volatile functions in several positions, a varying `ntile` argument, a repeated empty grouping set, grouping sets over a value and its cast, infinite `RANGE` offsets, and quotation markers in `substring` (sql-functions.md). The upgrade steps name only the correlated volatile function in `FROM`.
22. CPY-8: files with an unquoted `NULL`, `NA` or `\N`, doubled backslashes or blank rows now need options (CHANGELOG.md).
23. CLI-2: under REPEATABLE READ the catalogs no longer show the transaction's snapshot (clients.md). P3 requires this.
24. README.md claims tests with up to 200 replicas, but that load last ran on release 1, whose pool is replaced (performance.md: 200 replicas).

What became of them:

| Item | Outcome |
|---|---|
| 15 | `--max-staleness 0` restores it. CHANGELOG.md has the reason and that step |
| 16 | The factor of 2.5 is restored. CHANGELOG.md has the reason and the step for the user's share and the 64 MiB |
| 17 | The fill precedes lookups only in an overload, apart from a guaranteed 5%, and no lookup is refused while lookups fit the limit. CHANGELOG.md has the reasons, with `--warm-cache=false` and `--hedge-share 0` |
| 18 | Stated again in caching.md. `moves_ownership_only_to_node_that_joins` tests it for hashed data. For planned data, `moves_little_more_than_its_share_to_a_joining_member` allows twice the share, and CHANGELOG.md has the reason |
| 19 | Such prefixes open again, with percent escapes (configuration.md). CHANGELOG.md has the step for `#` and `?` |
| 20, 22 | CHANGELOG.md has the reasons and the steps |
| 21 | Most forms work again ([Q41](bugs/bug-Q41-newly-refused-forms.md)). CHANGELOG.md has the reason and the steps for the rest |
| 23 | CHANGELOG.md has the reason, and `LOCK TABLE` in a read-only transaction restores it |
| 24 | The claim is removed |

Defects that are documented instead of fixed:

25. An empty pool refuses queries for over 40 s (performance.md), and for 47 minutes at a simulated 250 TB (README.md: Limits).
26. Staged data has one copy, so the loss of a zone near an exchange refuses lookups (caching.md: Slow and failed owners).
27. Staleness has no bound if servers lose the store together with every candidate that they know (guarantees.md: Limits).
28. A deletion in flight can damage a restored bucket; `serve` starts on a copy that lacks objects (protocol.md: Restores, copies and gaps).
29. Import commits the truncated output of a pipe whose writer failed, unless it is compressed (import-export.md).
30. `BETWEEN` and `IN` evaluate a volatile operand once, unlike PostgreSQL (sql-functions.md: Differences).
31. Release 1's emulator discards objects of a newer directory, and release 1's `verify` reports live objects as orphans (CHANGELOG.md).
32. On a slow or throttling store, the start-up check ends early with a warning (protocol.md).

Contradictions:

33. With a zone lost "no statement fails elsewhere" (guarantees.md: Tests), but see item 26.
34. A replica has "at least every change" older than `--max-staleness` (guarantees.md: How fresh a read is), but see item 27.
35. `serve` refuses "an incomplete copy" (CHANGELOG.md; operations.md), but "does not search for" missing objects (protocol.md).
36. Hedges "use only spare quota", but are granted before scans and most of the fill (caching.md).
37. A large scan "displaces no cached data" (CHANGELOG.md), but may fill 3/4 of the memory cache (caching.md: Scans).
38. load-balancing.md advises a retry after a closed connection, and also configures writers, for which the outcome can be unknown (guarantees.md: Errors).
39. `residency-plan` is "overwritten" (storage-format.md), but its write is conditional (caching.md).

Incomplete:

40. The table of fault scenarios skips number 25 (guarantees.md: Tests).
41. The checks of pool faults, index changes and memory restarts are outside `make test`, and the upgrade check needs release 1's programs (guarantees.md: Tests).
42. Amazon S3 is "supported", but tested only against mocks (deployment.md); the 250 TB figures of the residency plan come from a simulator (protocol.md).
43. `fenceline_set_refill` exists only to test failures, and ends silently at a restart of all candidates (operations.md).
44. Copying a running database is a manual procedure with a 10-minute limit and no command (operations.md), which a database of the brief's size cannot meet.
45. A table without a primary key has no key ranges, residency or fragments (caching.md; lookup-path.md).
