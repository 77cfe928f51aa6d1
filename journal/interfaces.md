# Timing the other interfaces

`scripts/benchmark_interfaces.py` found four costs that grew faster than their work. The figures are
milliseconds on a machine at load 25 to 50. Each pair is from separate runs, so differences below a
factor of 1.5 mean little. PostgreSQL's figures are in `docs/performance.md`.

## Small inserts

Each `INSERT` planned a DuckDB query, and then rewrote and uploaded the table's last block: one PUT for
each row of an `executemany`. Two changes were measured together, so the rows of the table attribute
the gains only roughly.

| Case | Before | After | Main cause |
|---|---|---|---|
| 1,000 statements in a pipeline | 2,017 | 25 | `InsertBuffer` and `ValuesList` |
| 8 statements of 250 rows of parameters | 246 | 43 | `ValuesList` |
| 320 commits by 16 clients | 819 | 499 | `ValuesList`, which shortens the time under the table's lock |

Checking keys at the commit would have been simpler, but clients catch a duplicate at its statement.
So each buffered key is looked up in a hash set and in the stored table. The first statement of a
transaction is written directly, which spares an autocommit insert that lookup. Reads do not merge the
buffer: any other statement flushes it, so no scan has to know about it. A transaction that alternates
inserts with reads or savepoints therefore gains nothing.

`ValuesList` converts only where PostgreSQL's assignment equals the input of the value's text, and
leaves every other case and every conversion error to the general path.

## Catalog queries

Every statement loaded all tables, summed their partitions, and computed all rows of each view that it
read. With 9,000 tables and a million partitions:

| Case | Before | With `CatalogCache` |
|---|---|---|
| psql `\d table` | 1,191 | 67 |
| SQLAlchemy reflects one table | 1,663 | 248 |
| `information_schema.columns` of one table | 190 | 49 |

The cache holds one entry, for one LSN and search path. After a commit that changes only rows, it
reuses the other tables' summaries and the rows of `pg_attribute`, `pg_index` and `pg_constraint`. That
case was not timed. Of the remaining 49 ms, 40 were `has_table_privilege` on every relation: DuckDB does
not reorder a condition that can throw. The views now call it above their first join.

## Selective joins

DuckDB passes the keys of a join's smaller input only to a scan that enforces all its filters, which
ours does not. Running its join filter pass a second time, after the optimizer, yields the keys without
that duty. Twenty joins of 10 scattered rows with 3 million fell from 328 to 83 ms in memory, and a cold
one reads a few row groups instead of the table. Later DuckDB sources stop this pass at `LIMIT` because
it changes results, so we keep only filters that pass projections, filters and inner joins.

The remaining 2.5 to 4 ms of a small join do not depend on the table's size, and were not profiled.

## Import and export

| 3 million rows | Before | After | Changes, measured together |
|---|---|---|---|
| Export, CSV | 1,595 | 433 | `COPY table` instead of `COPY (SELECT ...)` |
| Export, Parquet | 2,867 | 1,589 | Binary COPY instead of libpq's single-row mode; a writer thread |
| Import, CSV | 4,391 | 2,320 | No Arrow parser for a line without quotes; a reader thread |
| Import, Parquet | 2,261 | 1,888 | A reader thread |

Encoding Parquet's columns in parallel was not measured by itself. Parsing binary numerics
without a format string took the export from 1,070–1,510 to 730–1,200 ms when its client had all cores.

A profile of the Parquet export then showed the client as the limit. It turned each binary numeric
into text and parsed that, built a `Value` for each field, and filled a 1 MiB dictionary for columns
of distinct values, which took most of a row group. Three runs each, at load 30:

| 3 million rows | Client CPU (s) | Wall time (s) | File (MB) |
|---|---|---|---|
| Before | 2.12–2.26 | 1.35–1.65 | 23.5 |
| Integers, numerics and text decoded directly | 1.58–1.69 | 1.03–1.30 | |
| And dictionaries of at most 64 KiB | 1.11–1.23 | 0.72–1.02 | 16.1 |

A column with more than about 8,000 distinct 8-byte values in a row group, which repeat, may now
compress worse; that was not measured. What remains is flat: zstd 17%, and 80 ms of dynamic linking.

## Connections

A login costs the server 0.27 ms of CPU when logins follow each other, and 0.7 ms through psycopg, of
5 ms in all. The client's PBKDF2 with 4,096 iterations takes 4 ms, for PostgreSQL too. Of the server's
share, 59% is the kernel and no function of ours exceeds 1%, so nothing was changed. Fewer iterations
would be faster, and weaken the stored verifiers.

## Not solved

An `UPDATE` or `DELETE` of five rows takes 24 ms at any table size. It downloads, patches and uploads a
block of 2.8 MB; of 28 ms of CPU, 18% is Parquet's footer code for 500 row groups, and 9% the SHA-256
of the upload. Caching the blocks of a small transaction removes the download when a block changes
again, but gained nothing measurable on a store without latency. `small-writes.md` continues from
here.

A committed single-row insert takes 4 ms: four PUT requests in two rounds, each synced by the emulator.
