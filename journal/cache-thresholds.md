# Thresholds of the cache and the lookup path

[Caching](../docs/caching.md) states what an operator can rely on. This file records the thresholds and timers behind it, as of commit `1a8d3a3`.
[The index](README.md#cache-and-request-limit) lists the decisions that chose them.

## Tiers

A read stops at the first tier that has the extent. Concurrent misses share one request, on the
server that asks and on the owner. So do adjacent row groups that miss together, up to 1 MiB.

| Tier | Holds | Size | Eviction |
|---|---|---|---|
| Memory | The columns, slices and metadata that this server decoded, and the bytes of extents that it owns | `--memory-cache`, plus an eighth of that or 768 MiB, whichever is more, for table versions, partition maps and merged segments | S3-FIFO, so a scan does not displace the working set |
| Disk, resident | What the [residency plan](#residency) assigns to this replica | Up to 15/16 of `--disk-cache`, in `resident/` under `--cache-dir` | Data that is no longer planned, then the least valuable |
| Disk, on demand | Other extents that this server read from the store | The rest of `--disk-cache` | Oldest segment first; entries in use are rewritten. When it is full, a lookup adds only its [slice](#fragments), unless that exceeds 32 KiB or a quarter of the row group, or four slices of that row group were added recently. Other row groups are admitted at their second miss, so a scan evicts nothing |
| Owner | Its own memory and disk | | |
| Store | Everything | | |

An entry larger than 1/16 of the memory cache, or 1/8 of the disk cache, is not cached on demand in that tier.

The index of the demand-filled part takes about 9 bytes of memory for each entry, and holds at most
67 million entries, which is 2 TB of row groups.
`--disk-admission first-miss` admits every row group at once, and gives up the protection from scans.

## The pool

A table with a primary key is divided into key ranges, each across all its partitions. A range has two
owners in different zones (`--zone`), which hold its manifests, indexes and blocks, and
[evaluate lookups](lookup-path.md) in it. A server asks the owner in its own zone, if that one holds a
copy. Rendezvous hashing places everything else, and whatever has no available owner. A replica that starts waits up to
0.5 s for the plan and the member list before it accepts clients.

A replica is identified by its peer address. One that disconnects keeps its ranges for
`--ownership-grace-period` (5 minutes), while their other owners serve them, so a restart moves nothing.
Meanwhile the plan drops no second copy of its tables, because that can be the only one.
After that, its copies are made again from peers, as far as they fit.

### Moving ranges

A range that the plan gives to other replicas stays with its present owners, which go on serving it, until
its *next owners* report that they have copied it. So a join or a [drain](../docs/operations.md#remove-a-replica)
causes no miss of resident data. Row groups that were cached on demand are not copied.

| Event during a move | Result |
|---|---|
| The source dies | The next owner copies from the other owner, and otherwise reads the store |
| The next owner dies | The move is canceled, and the range goes elsewhere or stays |
| The primary changes | The move continues |
| The next owner's disk is full | It takes the range with what it holds |
| A piece exceeds the next owner's disk cache, or no replica has it and it is missing or corrupt in the store | The range moves without that piece |
| The present owners hold less than half of the table | The range moves at once |
| The pool has grown, and has room for more copies | They are added once the new replicas have most of their ranges |

Scans and the fill together may receive `--background-rate` (512 MiB/s) from peers, and send as much.
While the replica's lookups at peers have a p99 above 5 ms, that rate falls, down to a sixteenth at 20 ms.

### The plan

Each follower reports a sample of the partitions and columns that it reads, once a second. A scan counts a tenth of
a lookup. The primary replans within a few seconds of a change of traffic, tables or replicas; counts
halve every 5 minutes under load. It plans up to 88% of the replicas' `--disk-cache`, by reads for each
byte: manifests and indexes, the popular [groups of columns](#groups-of-columns), their second copies, and one copy of the next
most popular. Second copies begin once they can cover 85% of the popular groups' reads, and stay down to 75%. The rest is cached on demand. A new partition has the target of the one that it replaces
or follows. An index is not planned if the bounds of the partitions and row groups locate every value
without it. A [merged segment](../docs/internals/storage-format.md#merged-segments) is planned in place of its sources, with the table's last partition that has rows.
A range is split when it is too large or too popular for one replica, and merged with its neighbour once both
together are below a quarter of that limit.

The primary saves the plan in the bucket 5 s after a change of owners, a minute after any other change,
and when it stops. So ownership and popularity survive a takeover and a restart of every server. The write is
conditional, so a former primary cannot replace its successor's plan.

### Groups of columns

A table can have *narrow columns*: the set whose share of the table's reads most exceeds its share of the bytes.
In each partition, they and the other columns are planned separately. If customers read twelve monthly totals, but
the lines of only the last few months, the pool may hold:

| Months | Account, date and amount | The other columns |
|---|---|---|
| The last 4 | Two copies | Two copies |
| 5 and 6 | Two copies | One copy |
| 7 to 12 | Two copies | On demand |

The primary learns the sizes of the columns from two row groups of each table, once the data exceeds 35% of the pool.
In `fenceline.cache`, `target_copies` counts the copies that have all columns, and `narrow_copies` those that have the `narrow_columns`.

### Connections

Servers connect over TLS 1.3 with a pre-shared key that is stored in the bucket, so a server of
another database cannot connect. Cache traffic runs on the I/O threads, with one connection in each
direction between two replicas. The log stream and the plan each have their own connections and threads. The primary does
not use the pool, so an overloaded owner cannot fail a commit.

### Slow and failed owners

| The owner | The server that asks |
|---|---|
| Is late by the peers' usual p99 (5 to 50 ms), and the data has two copies | Asks the other owner too, and uses the first answer. At most a tenth of its requests are sent twice, after a burst of 256 |
| Loses that race twice within 8 requests | Prefers the other copy for 1 s, and for up to 4 s at a time while the owner stays slow |
| Reports that it holds less than 90% of its part of the plan, as after a restart | Prefers the other copy, also if that one is late, and probes it once a second |
| Reports a stall: its disk has taken 100 ms, or the store 300 ms, or its store reads fail | Prefers the other copy. For other data it asks the next member too as soon as a request is late, unless that one is stalled as well. A stalled replica sends its own misses there too |
| Waits for the store | Probes it after 40 ms, and waits up to 3 s while probes are answered |
| Does not answer a probe in 60 ms, closes the connection, or returns corrupt bytes | Asks the next member, and bypasses that owner |
| Is bypassed | Probes it once a second, until it answers within 60 ms |
| Is out of quota | Asks the other copy if there is one, and otherwise fails the statement with 40001 |

A store read is retried for 4 s. In a store outage, a statement that needs uncached data therefore
gets 40001 after 4 s, or 7 s if it asked an owner first. Cached queries continue. A read of over
8 MiB has 1 s for each 2 MiB, and one of over 32 MiB goes directly to the store.

## Residency

The primary's residency plan divides each table that has a primary key into key ranges, gives each
range owners in different zones, and says how many copies each partition gets. Each replica loads its
part in the background, without waiting for misses. That needs a disk cache, and `--warm-cache=false`
turns it off and deletes the pieces that the replica loaded before.

The unit is a *piece*, which is one file and takes at most one store request: the planned columns of the row groups of one
block that overlap a range, the part of a manifest that lists them, or the range's pages or filters of an index
object. A replica loads:

1. The manifests and indexes of popular partitions, then their blocks. Popular means at least half of
   the average reads for each byte, and the most popular come first.
2. The second copies of those.
3. Both copies of the other manifests and indexes.
4. Popular blocks of up to 64 KiB, for which a request saves about one miss, and then the other blocks.

It builds a piece from what its own disk holds, or copies it from the replica that staged it, or from another present or
previous owner if it can, and otherwise reads the store. The owner of a whole manifest sends only a range's part of it. Transfers take a quarter of `--memory-cache`
in addition, between 8 and 64 MiB.

| Event | The replica |
|---|---|
| A partition is added, exchanged or changed | Loads it at once, with the copies of the partition that it follows or replaces |
| The first owner lacks a piece that a second owner needs | Waits up to 16 s for it, and then reads the store |
| Data is replaced, dropped or no longer planned | Keeps it for 2 s, or 0.5 s if new data needs the space, and then until the disk cache is 15/16 full |
| It restarts | Keeps its pieces, and loads only what has changed |
| A read finds a piece corrupt or deleted | Treats it as a miss, and loads the piece again |
| The disk is full or fails | Evicts what is not planned, and pauses loading for 10 s |

### Packed pages

A replica converts resident row groups from Parquet to *packed pages* of about 256 rows, each with its own checksum.
A lookup of one key reads one page for each partition, and decodes only its rows. It finds the page in the piece's
directory, which takes 0.5 to 3% of the piece and is cached in memory. Scans, reports and other owners get the
same pages. A row group stays in Parquet if it has over 4 MiB of text, or if packing would enlarge it by over a quarter.

| `--cache-dir` | A lookup reads its page |
|---|---|
| Is on tmpfs | On its I/O thread |
| Has a `--disk-cache` of over four times the machine's memory | Through io_uring with `O_DIRECT`, or without it if the file system refuses it |
| Otherwise | From the page cache, and after a miss through io_uring |

Where io_uring is forbidden, four threads read what the page cache lacks. Recently read pieces stay open, with up to a
sixteenth of the process's file descriptors.

## New data

The primary announces each block, index object and manifest as soon as its upload is confirmed, whether or
not its transaction has committed. Two replicas in different zones, the *provisional owners*, load it to their disks. A lookup that
misses at its owner reads from there instead of from the store, and the final owners copy from there. So a
staging table is warm when it is exchanged, also within the transaction that loaded it, and after the loss of a zone. If both
owners are lost, or have yet to load a visible object, one replica loads it at once, with one request for all lookups. No change waits for
a replica, and a lost or wrong announcement only causes a miss. `--warm-cache=false` turns this off.

The second copy costs one more store request for each object, and its size on disk. Staged data takes at most a quarter of
`--disk-cache`; beyond that, second copies go first, and then the oldest objects. If the disk is full, staged data
displaces demand-filled data first, and then the least valuable pieces, which are loaded again afterwards.

| Event | Staged data is released |
|---|---|
| Its transaction aborts, it is replaced, or its table is dropped or truncated | At once |
| Its rows enter a partitioned table | When every connected replica has loaded its part, or has no room for it: after at least 3 s, and at most 10 minutes |
| It stays in a table without partitions | After 2 hours |

Blocks and index objects below 256 KiB, and the objects of small changes to existing blocks, are announced
at 100 a second, with a burst of 2,048. The latter have one owner, and are loaded only if they still exist after a second.
A large scan does not ask provisional owners.

## Scans

A scan is *large* if it reads at least 4 MiB of row groups that make up a quarter of their blocks, or
64 MiB of any. With a `LIMIT`, it becomes large once it has read that much. Smaller scans use the read
path above.

### Reports

An aggregation of one table is computed for each block by itself if its partitions have at least
250,000 rows or 32 MiB, and it does not select single values of the first key column or of an index.
`EXPLAIN` then shows `FENCELINE_PARTIAL_SCAN`. It may have any filter, `GROUP BY` and `FILTER`, and the
functions `count`, `sum`, `avg`, `min`, `max`, `bool_and`, `bool_or` and `bit_*`. A join below it,
`DISTINCT`, another aggregate, or a function that is volatile or reads the clock or the session makes it an ordinary scan.

- If the table is too large for the memory cache, each owner filters and aggregates the row groups that
  it has cached, and returns only its groups. The asking replica reads the others as above.
- An owner runs these requests in their order, on `--compute-threads` threads of low priority. It
  declines one that has not ended after 1.5 s, or whose result is larger than its columns. A report has at most 64
  blocks in progress, and a canceled one sends no further request.
- The owner and the asking replica keep each block's result in the memory cache. The asking replica also merges
  them for each manifest and each partition of at least 4 MiB, unless they exceed 16 MiB together. A repeated report
  therefore takes one result for each partition, and after a change reads only the new blocks. Privileges are checked each time.

## Admission control

Every server reports its store requests to the primary ten times a second, and gets a quota in return. **No lookup is
refused while the cluster's lookups fit `--store-request-limit`** beside the guaranteed requests below, however they are
spread over the replicas. A lookup is sent at once, and what exceeds its server's quota is then taken from hedges, the
fill and scans. Only when lookups are ahead of the limit by a quarter of a second is the cluster *overloaded*: each server
then keeps them within its quota, until their demand fits again.

The primary grants 95% of the limit, or 98% in an overload. It does so in this order, each class max-min fairly by the servers' demand:

1. Guaranteed: the log, the lease and uploads of all servers; up to 20% for the primary's reads, so that changes always
   proceed; and up to 5% for the replicas' *paced* requests, which are the fill, scans and the log reads of `read_consistency = 'latest'`.
2. When lookups exceed the limit by themselves, as in a cold start, fill requests above 128 KiB get up to 80% of the rest,
   because one block saves about 150 misses. Clients' retries do not count towards this.
3. Lookups.
4. Hedges, which leave a quarter of the remainder if paced requests need it. Small fill requests have no claim to that.
5. Paced requests.

A store may allow more than it guarantees. While lookups are being refused and the store throttles
nothing, the limit rises by 4% every 100 ms, up to 20 times the configured one. It falls as fast
while lookups' reads take more than 250 ms, because a store may queue requests instead of refusing them.
The first 503 returns
it to the configured limit for a minute, and for twice as long each further time, up to an hour.

A quota expires after 0.5 s. Without a primary, lookups are still sent at once, and the other classes use an equal
share for each server. A 503 then stops that server's hedges and slows its paced requests for 8 s. If 503s continue for a second, its lookups
are limited to that share too, which doubles every 2 s after the last one.

| Request | When the quota is used up |
|---|---|
| Log, lease, uploads | Not limited |
| Table versions, partition maps, manifests | In an overload, waits up to 200 ms, then 40001 |
| Lookups | In an overload, waits up to 100 ms, then 40001 |
| Those two on the primary | Waits up to 5 s |
| Hedges | Not sent |
| Scans, the fill, garbage collection, work on whole tables | Waits up to 30 s |
| Log reads of `latest` | Waits, and all waiting statements of a server share one read |

From its third consecutive 40001 on, a connection receives the error after a delay that grows from 3 to
96 ms, so clients that retry at once cannot occupy the server.

After a 5xx response, retries back off with jitter, and the back-off is shared by all reads of the
server. It does not delay the log, the lease or uploads. While over 20% of a server's responses
have been 503 for a second, it also uses less of its quota, down to a tenth at 40%.

## Hedged reads

A server sends each store read of a lookup, up to 2 MiB, two or three times, at once, and uses the first response. At the
main job's load that lowers the p99 of lookups by about 20 ms, and multiplies the store requests of misses by 2.5.
Duplicates use only spare quota: at the default limit, nearly every miss gets one up to about 1,400 misses/s, and fewer
beyond that. A second duplicate takes only quota that would expire.

| The store | Reads that are duplicated |
|---|---|
| Answers most reads within 15 ms | None |
| Often answers the duplicate at least 5 ms and a quarter sooner | All |
| Rarely does, because concurrent reads of an object share their delay | One in 16, to detect a change |

## Lookup plans

`compile_plan` turns the bound tree into a list of steps (`plan.h`). It joins next the table with the most
selective access: a whole primary key, then an equality, then a range. It uses no statistics.

A lookup with parameters is compiled once for all sessions with the same role, search path and formats, and kept in
the catalog cache. Each session still resolves the tables in its own snapshot, and checks its own privileges.
`fenceline_lookup_shared_plans_total` counts the compilations that this saves. A session repeats those checks only
after a commit that has changed a definition, a partition or a user, and not after one that has changed rows.

Each step processes all its rows at once. A join sends the distinct keys of 20 rows as one list, and the scans
of a `LATERAL` subquery run concurrently, so a plan waits once for each table, not for each row.

With a `LIMIT` in key order, the first access reads only that many rows, and merges its partitions if
necessary. With a `LIMIT` in the order of any key column or indexed column that grows with the partitions, such as a
date or a serial number, it stops at the first partition whose bounds are beyond the limit. If filters or joins then leave too few, the plan runs again with four times as many.

An execution yields its thread every 250 µs, and reserves its rows in the memory budget.

## Fragments

While the memory cache has room for a table, a lookup decodes whole row groups and keeps them. Once less
than an eighth of it, or 32 MiB, is free, or if the table is larger than it, a lookup reads no manifest
and no row group itself. It sends a *fragment* to the replica that [owns](../docs/caching.md#what-is-cached) its key
range: the columns, the key ranges, one equality or list, a row limit, and the references of the manifests in the
statement's version. One message covers all partitions. The owner returns a *slice* of each row group,
which is its matching rows. The owner caches the result of each manifest, and the asking replica the whole reply. A full
memory cache admits either only when it is computed for the second time within about as many results as the cache holds.

| The lookup | Reads |
|---|---|
| Names values of the first key column, or of a tenant and an account | No row group whose [key counts](../docs/internals/encodings.md#key-counts) lack them |
| Has a `LIMIT` in an order that the partitions have, and names one such value | The row groups that the key counts show it needs, concurrently |
| Has another `LIMIT`, and conditions only on leading key columns | That many rows of each partition, from the owner of the first key range; later owners only if rows are missing |
| Has a `LIMIT`, a range on the first key column and a range on another column; or its table has no primary key | The manifests and whole row groups |
| Needs a row group or a slice above 1 MiB, or over 16 MiB of row groups from one owner | The manifests and whole row groups, after the owner has declined |
| Gets no usable answer from the owner | The same fragment, evaluated on this server |

For `count`, `sum` and `avg` of one table's columns, with conditions only on leading key columns and without a list,
the owner merges the rows of each group within a slice. `GROUP BY date_trunc('month', billed_on)` on a date then
returns about one row for each month, if the session's time zone is UTC.

`--slice-reads always` or `never` overrides the rule about memory.

## Threads

| Threads | Number | Work |
|---|---|---|
| `io` | `--io-threads` | Connections, lookups and the pooled cache's channels. Never blocks, and long tasks yield after 250 µs (`time_slice.h`) |
| `tls` | `--io-threads`, with a certificate | TLS handshakes, at niceness 10 |
| `query` | at least 8, and up to 64 more for calls that last over 100 ms | The general path, at niceness 10. DuckDB has no threads of its own |
| `query-worker` | `--compute-threads` less 1 | The parallel tasks of large statements, at niceness 10 |
| `query-read` | `--compute-threads` | The general path's reads after a wait, at niceness 10 |
| `query-partial` | `--compute-threads` | Partial aggregates for other servers, at niceness 10 |
| `compute` | `--compute-threads` | Parsing long messages and COPY input, encoding long rows, sorting and encoding blocks, at niceness 10 |
| `replication` | 2 | The protocol, so that load cannot delay the lease; the encoding of its snapshots |
| `control` | 1 | Start-up, shutdown and the HTTP endpoints |
| `table-jobs` | 1 on a candidate | The steps of work on whole tables |
| `history` | 1 | Reading the history for statements and, on the primary, storing and expiring it |
| `stream` | 4 on a candidate, 1 on a replica | Accepting other servers, and the log stream |
| `residency` | 1 | Making, sending and receiving the residency plan, at niceness 10 |
| `store` | 2, and 1 for each 8 compute threads | Every store request in flight; one thread carries only the log and the lease |
| `store-resolver` | 1 | Resolving the store's host name |
| `background` | `--io-threads` | The pooled cache's channels for scans and the fill, at niceness 10 |
| `disk-read`, `disk-write` | 4 and 1 | The disk cache |
| `fill`, `disk-fill` | 1 on a replica, and 4 | Loading resident pieces; writing them and reading them for peers. At niceness 10 |
