# How a replica learns a table's definition version

## Problem

Several servers read one table from a bucket while its partitions change. Each must notice a change,
and must never mix two versions. The load is 18,000 queries/s, and the store allows 3,500 requests/s.

## How discovery-based engines do it

This comes from reading their sources; nothing in this section was run.

**MariaDB's S3 engine** (`storage/maria/ha_s3.cc`, `s3_func.c`) stores a table under mutable keys built from
its name: the definition in `db/table/frm`, the partition map in `par`, and blocks in `data/N`. The version
is a UUID inside `frm`. Each time a server reuses a cached table, `discover_check_version` downloads `frm` and
compares the UUID. On a mismatch the server locks the name and discovers the table again. Replicas skip
the replicated DDL of shared tables, and load whatever the store has.

**MySQL NDB** (`storage/ndb/plugin/ndb_schema_dist.h`) keeps the dictionary in its data nodes. A change is
announced with the table's ID and version, and its coordinator waits until every server has acknowledged,
failed or timed out.

## Why ours differs

| Property of discovery | Consequence | Fenceline |
|---|---|---|
| The check is a GET per table and statement | 18,000 requests/s, five times the limit, with every block cached | The log pushes the version. A cached query sends no request |
| A UUID has no order, and the log does not carry it | A replica cannot tell older from newer, or which version belongs to its position | `COMMIT` names the exact object and its checksum, at an LSN |
| The store's current state is the truth | A stopped replica loses a table whose `DROP` it has not replayed | A replica reads the version of its own position; old objects stay for the retention period |
| `frm` and `par` are replaced one after the other | A reader can meet no table, or a mismatched pair | Objects are immutable, and one record switches the whole tree |
| Blocks are fetched by name, and their version is not checked | An open table can mix blocks of a dropped and a recreated partition (inferred from the code) | IDs are never reused, and every read is verified against its reference |
| A failed GET counts as "changed" or "no such table" | Throttling causes more requests, and false absence (inferred) | A failed request proves nothing: 40001 |
| The order of log and upload is a convention | Logged first, replicas meet a missing object; logged last, a crash leaves the store ahead of the log | An upload means nothing until `COMMIT`, and `COMMIT` follows every upload |
| NDB waits for every server | One frozen replica delays a change | The primary waits for no follower |

We keep one part of discovery: a replica that did not get a version object on the stream reads it from the
store. It asks for an exact key that the log gave it, so the answer is that version or an error.

The price is a log, a lease and a garbage collector, which a discovery-based engine does not need.
