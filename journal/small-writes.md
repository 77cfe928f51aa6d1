# Small changes to large partitions

An `UPDATE` of five rows replaces a block of up to 4 MB and its manifest, and took 25 times as long as
in PostgreSQL. The stored format was already fixed, so this entry covers what could go without a change
to it.

## What each change gains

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

## What remains

| Cost | Share | Why it stays |
|---|---|---|
| Parquet's footer, parsed and built through Thrift objects for 2,000 column chunks | About 40% in a transaction | Only our own Thrift writer would avoid it, and other tools must be able to read its output |
| SHA-256 and transfer of the block | About 20% of a committed statement, and its wait for the store | Delta files would avoid it; see `storage-layout.md` |
| Decoding the row groups of all blocks of a manifest | Grows up to 64 blocks | The rewrite plan takes decoded blocks |
| DuckDB's planning and execution | 2 to 3 ms | |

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
