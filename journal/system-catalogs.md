# System catalogs

## Problem

psql, JDBC and SQLAlchemy discover tables by querying `pg_catalog` with joins, casts to `regclass`
and subscripts of `int2vector`. Fenceline stores none of this: a definition is an object in the store.

## Options

Only the chosen ones were built.

- **Recognise each client's queries and answer them from canned code.** Rejected: it breaks with each
  client release, and a near match could give a wrong answer.
- **Store the catalogs as tables.** Rejected: every DDL statement would also write shared tables,
  which serialises changes to different tables and adds store requests.
- **Compute them per statement from its snapshot.** Chosen. They cannot disagree with the tables, and
  a transaction sees its own DDL. The cost grows with the table count: with 1,000 tables, 10 ms for
  `'t'::regclass`, 27 ms for `information_schema.columns` and 170 ms for psql's `\d t` with its
  start-up, on a machine at load 50. No cache was worth that, until 9,000 tables
  made it a second: see `interfaces.md`.

`information_schema` is SQL over `pg_catalog`, translated in place, so each fact is computed once.

## OIDs

Table IDs have 64 bits, and indexes and schemas have no ID. A stored counter would be one more thing
that all DDL contends on. An OID is therefore a CRC of the identity, with linear probing in order of
table ID. Clients read an OID in one statement and use it in the next, possibly on another server;
that holds unless a colliding object appears in between.

## regclass

It compares as a number and prints as a name, but rows are formatted where there is no catalog. As a
plain `oid` it prints a number, and as plain text it sorts by name and has no binary form. The value
therefore carries both: eight hexadecimal digits, then the name.

`int2vector` is not `int2[]`: its subscripts start at 0, and SQLAlchemy adds 1 to them.

## Partitions

With `relkind = 'p'` and an empty `pg_inherits`, psql would report "Number of partitions: 0". With
the partitions in `pg_class`, tools would reflect thousands of relations that cannot be queried. So a
partitioned table is `relkind = 'r'`.

## Bugs found

- `format_type` ignored a modifier that the type cannot have, such as that of `timestamp(3)`. It is
  now an error.
- The record of `_pg_expandarray` had a private text form, which `concat` exposed. It now has
  PostgreSQL's.
