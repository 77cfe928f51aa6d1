# COPY: parallel chunks in, whole blocks out

## Problem

COPY in and out must reach twice PostgreSQL's rows per second, in bounded memory, without occupying the I/O thread that also serves lookups. For a billing line of 11 columns, one core parses text in 345 ns and encodes it in 224 ns. PostgreSQL loads about 0.4 million such rows a second and exports 1.0 to 1.4 million.

All figures come from `tests/benchmarks/copy_benchmark.py --rows 2000000` on a shared 32-core AMD EPYC with a load average of 18 to 77. Only the ratios within one run are comparable.

## Input

The I/O thread only finds row boundaries, and cuts chunks of 1 MiB. Up to eight chunks are parsed on the compute pool, and their rows are inserted in input order. That order gives exact line numbers, reports the first error rather than the earliest to finish, and keeps insertion order in a table without a key.

Finding a boundary needs no parse in the text format: the last newline after an even number of backslashes ends a row. CSV needs the quote state, so the splitter follows quotes with `memchr`. Binary input is walked by its length fields.

| Input | Fenceline, million rows/s | PostgreSQL | Ratio |
|---|---|---|---|
| Sorted, 8 threads, three separate runs | 2.30, 1.83, 1.30 | 0.38, 0.40, 0.37 | 6.1, 4.6, 3.5 |
| Shuffled, 8 threads | 0.90 | 0.16 | 5.6 |
| Sorted, 1 thread | 0.70 | 0.37 | 1.9 |

So parallelism, not the cost of a row, carries most of the margin. In the profile, the largest single items are date and time parsing (about 10%) and the creation of a zstd context for each page (8%). Neither is optimized.

## Output

The first version ran `COPY table TO` as `SELECT * FROM table` and encoded the result in parallel. It reached 1.63 million rows/s against PostgreSQL's 1.37. We suspected psql, which handles one message for each row, but it used only 0.2 to 0.4 s of CPU in a 1.0 to 2.0 s export. The limit was the query's one thread: 470 ns a row to decode Parquet, copy into DuckDB vectors and copy out again.

The export of a table now has no plan. It reads whole blocks, eight ahead, and each compute task decodes and encodes up to eight row groups. The same change skips the search for characters to escape in numbers and dates; that search was 10% of the profile, and its gain was not measured by itself.

| Version | Fenceline | PostgreSQL | Ratio |
|---|---|---|---|
| Through a query | 1.63 | 1.37 | 1.2 |
| Whole blocks, 8 threads, two separate runs | 3.73, 2.66 | 1.01, 1.05 | 3.7, 2.5 |
| Whole blocks, 1 thread | 2.05 | 1.09 | 1.9 |

It also costs one store request for each block instead of one for each row group, and evicts nothing. The price is that a table whose row groups are cached is read from the store again. `COPY (query) TO` keeps the first path, and its speed.
