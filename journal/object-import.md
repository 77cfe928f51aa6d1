# Importing from S3

## Problem

`import` was one transaction over local files, with one `COPY` for each. 250 TB need parallel writers, and a failure must not
cost days. The server sorts each `COPY` by itself, so a month of 200 interleaved files would be rewritten 100 times on average.

## Options

Only the chosen options were built.

| Question | Option | Consequence |
|---|---|---|
| Where progress is kept | A local file | It cannot decide an unknown commit, and is lost with its machine |
| | A hidden table of the server | Needs statements of its own to read and to edit |
| | **An ordinary table, written with the rows** | Its primary key orders a retry after a late commit. It needs two grants, and `TRUNCATE` leaves its entries |
| Its key | The table's name | A rename would load all files again, and a new table of that name none |
| | **The table's OID** | A dump and restore changes it |
| A transaction | One file | Quadratic for interleaved files |
| | One partition | The client learns a file's partitions only by reading it |
| | **One directory, up to 32 GiB** | An interleaved month of 215 GB is written 4 times, or once with `--batch-size 256GiB` |
| Reading | Ranged reads inside the parsers | CSV is read up to five times |
| | **A temporary copy** | Each check of local files applies unchanged |

A client that partitions and sorts all files itself would bound the primary's disk without any rewrite. It needs that disk instead.

The entries are inserted before the rows. In the other order, a retry after a commit with a lost reply would fail on the
table's own primary key, with an error that blames the file.

## Temporary disk

One shuffled `COPY` of 3 million billing lines, which take 25 bytes each in the table, with `--query-memory 256MiB`. One run each, on
a loaded machine. Release 2 already freed merged chunks.

| | Peak of the spill file, bytes for each row | Server CPU seconds |
|---|---|---|
| Release 2 | 165 | 9.8 |
| Zstandard for each chunk | 58 | 10.7 |

A shuffled month of 215 GB thus takes 500 GB instead of 1.4 TB as one statement, and 80 GB in default batches (calculated).

## Limits

- One partition has one writer, so one month loads at the rate of one `COPY`.
- A file is the smallest unit of a restart.
- The rate with 32 idle cores is not in this entry. `load_benchmark.py s3-parquet:sorted:4000000:16` measures it.
