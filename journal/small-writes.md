# Small changes to large partitions

An `UPDATE` of five rows replaces a block of up to 4 MB and its manifest, and took 25 times as long as
in PostgreSQL. The stored format was already fixed, so this entry covers what could go without a change
to it.

## First round: what each change gains

The table has the columns of `scripts/benchmark_interfaces.py`, in one partition. Each statement updates
five adjacent rows at a random key. The figures are the primary's CPU milliseconds per statement:
medians of three alternating runs of 40 to 60 statements, at load 45 to 60 on 32 cores. Runs differ by
up to 15%, and by 25% with 30 million rows. Each row includes the changes above it.

| Change | 3 million rows | In one transaction | With an index | Both | 30 million rows | In one transaction |
|---|---|---|---|---|---|---|
| None | 28 | 28 | 49 | 46 | 71 | 70 |
| One exact buffer for the file; an arena for the row group list | 26 | 25 | 47 | 48 | | |
| Keep the index object | 27 | 26 | 31 | 27 | | |
| Defer uploads | 26 | 20 | 29 | 22 | 71 | 60 |
| No attempt to inline a large manifest | 27 | 20 | 33 | 20 | 49 | 47 |
| Evict the replaced block | 25 | 19 | 28 | 19 | 45 | 46 |
| Copy the compressed row groups of unchanged blocks | 22 | 16 | 24 | 18 | 34 | 31 |

The elapsed time of a committed statement on 3 million rows without an index did not change measurably:
it varied between 24 and 37 ms before and after. 100 updates in one transaction fell from 2,230–2,340 to
1,560–1,690 ms. None of this was measured on a store with latency.

**Index.** An index and a summary may cover absent values, so a deletion leaves them valid. So does an
insert of a value that its row group already has, which includes every `UPDATE` of other columns. The
exception is a row group that splits or vanishes, because ordinals then move. One trap: the summary of
a dropped index stays in the row groups and still prunes, so a changed row group must lose it.

**Deferred uploads.** Twenty updates of one block upload 3 blocks instead of 20. The risk is a reader of
an earlier version: a savepoint, a cursor, the insert buffer, or the running statement. Tracking which
of them reads which object would cover more cases, but was not built. Objects are instead released only
between statements while none of these exists. Deferral starts only after the transaction has replaced
a block of its own in an earlier statement, so that a single statement's uploads overlap its work as
before. The first version started the deferred uploads with the commit's proposal. That missed a
cursor `WITH HOLD` on a table that is created and dropped, whose transaction proposes nothing.

The first cursor test passed with the guard removed, because the cursor had computed its few rows
ahead. It now reads the table after a million other rows, and fails without either guard.

**Eviction.** We blamed the page faults, 14% of the CPU time, on Arrow's growing buffer, but they stayed
when it was gone. Each new block entered the memory cache and no replaced one left it, so 150 updates
took 525 MiB of new pages.

## Second round: the footer and the manifest

Six clusters, one for each row, ran at the same time and took turns with each batch, because separate
runs differed by a factor of two at this load (16 to 36 on 32 cores). The figures are the primary's CPU
milliseconds per statement: medians and ranges of nine batches. A batch has 25 committed updates, a
transaction of 100 (30 with 30 million rows), or 800 committed single-row inserts from 16 clients. Each
row includes the changes above it.

| Change | Committed | In one transaction | The same, 30 million rows | Concurrent inserts |
|---|---|---|---|---|
| None | 24.0 (22.4–28.0) | 16.7 (15.6–18.0) | 39 (28–42) | 2.6 (2.3–2.8) |
| Write the footer's row group list directly, and keep the copied checksums | 17.2 (16.0–21.2) | 9.1 (8.2–10.0) | 29 (26–40) | 2.5 (2.2–2.9) |
| Decompress only the replaced blocks' row groups | 16.0 (14.8–18.0) | 7.3 (6.7–7.8) | 18 (15–25) | 2.4 (2.2–2.8) |
| Sort up to 32 KiB without a thread switch | 16.4 (15.2–18.0) | 7.4 (6.8–8.0) | 20 (17–23) | 2.0 (1.8–2.4) |
| Defer manifests too | 16.8 (14.8–18.4) | 6.8 (6.0–8.2) | 17 (15–18) | 2.0 (1.8–2.6) |
| Read a row group from its cached file | 15.2 (14.0–16.8) | 7.0 (6.1–7.3) | 15 (12–17) | 2.0 (1.7–2.4) |

The last two changes are within the noise of CPU time. They are kept for their request counts, which
tests check: 20 updates in a transaction upload 3 manifests instead of 20, and 10 committed updates of
one block make no GET instead of 11. The elapsed time of a concurrent insert fell from 1.9 to 1.5 ms with
the third change, because those thread switches happened under the table's lock.

On a separate machine, `scripts/benchmark_interfaces.py` gave these elapsed milliseconds in three
alternating runs. Five other benchmarks shared its disk, and the newer commit also has unrelated changes.

| Case | Before | After | PostgreSQL |
|---|---|---|---|
| 100 updates in one transaction | 1,150–1,266 | 418–477 | 27–35 |
| 20 committed updates | 438–493 | 319–345 | 11–21 |
| 20 committed deletes | 446–489 | 291–323 | 11–27 |
| 500 committed inserts | 1,648–1,735 | 1,466–1,548 | 252–360 |
| 3,200 committed inserts from 16 clients | 4,433–4,575 | 3,511–4,028 | 783–894 |

**Footer.** The first round rejected a Thrift writer of our own, because other tools must read its
output. But the footer needs no parsing: the manifest has every offset and size, and the page headers
have the rest. The library still writes the schema, as the footer of a file without rows. A unit test
requires that the result equals the library's file byte for byte, for every type.

**Merging.** A review of this path found that copied row groups never merged: deleting all but one row
of each of 40 row groups left 40 row groups. A block with four times the row groups that it needs is now
rewritten. After 10,000 single-row inserts in random order a table has 17 row groups, and after 9,900
single-row deletes it has 4. Small manifests likewise merge into a neighbour that changes.

## What remains

| Cost | Share | Why it stays |
|---|---|---|
| DuckDB's planning and execution | 2 to 3 ms | The lookup path evaluates no expressions and returns no row IDs |
| Copying the block, its footer, and two passes of XXH3 | About 2 ms | A deferred block could stay a list of row groups until its upload, but every reader takes a file |
| SHA-256 and transfer of the block | About 35% of a committed statement, and its wait for the store | Delta files would avoid it; see `storage-layout.md` |
| Encoding one row group for each concurrent insert, under the table's lock | Not isolated | The writers would have to share one rewrite, and so one outcome |

The floor of this format is one PUT of the block: 50 ms for 4 MB at S3's 85 MB/s, before latency.
Buffering updates as rows, like inserts, would need every scan to merge the buffer, and was not tried.

## Profiled and left alone

- **Loading** 5.5 million rows into 12,800 partitions takes 4.3 µs of CPU a row, which matches 1.7
  million rows a second on 8 cores. The largest item, at 11%, is `ZSTD_createCCtx_advanced`: Arrow makes a
  context for each page, and Parquet's writer accepts no codec of ours. No other function exceeds 4%.
- **A committed insert** takes 3 ms of CPU, about 40% of it in the kernel, with no function of ours
  above 2%. Its time is that of two synced PUT rounds.
- **A small join** and **a query of one table's `information_schema.columns`** spend over half of their
  CPU time in DuckDB and in waking its threads, with flat profiles. The join would need a lookup plan of
  its own, and the view a filter on the table's name below its joins. Neither was tried.
