# Packed pages

## Problem

An owner decompressed a Parquet row group of 1,024 rows to return 20, and first decoded the list of all row groups of its block.
Each read opened and closed a file, and a miss in the page cache went to another thread. And the pool's hit rate depends on its bytes.

## The encoding

| Choice | Reason |
|---|---|
| A page needs no other page | Pieces are split, merged and projected to fewer columns by copying bytes. A symbol table for each piece, as in FSST, would prevent that. A prototype with one took 11.3 bytes for a description, against 10.5 in Parquet, and encoded 24 MB/s |
| A string is one of a few heads and its own tail, at the width of its alphabet | Billing text is mostly a label and a reference |
| Zstandard only if it saves an eighth more | It costs random access, and long repetitive text needs it |
| Integers: a slope, then runs or a dictionary, then a minimum, a divisor and one width | Covers counters, sorted keys, prices and whole seconds. One outlier widens a whole page |
| Pages end where the first key column changes | An account is in one page, and the directory's key has 8 bytes instead of about 46 |
| A row group stays in Parquet if packing adds over a quarter | Periodic data is nearly free with deltas and Zstandard. This also bounds the memory that packing takes |

`slice_benchmark`, on a machine with a load of 47, one run:

| Form | Bytes for each row | One account, 11 columns | 3 columns |
|---|---|---|---|
| Parquet, without verification | 26.0 | 73 µs | 9.4 µs |
| Packed pages, with verification | 21.1 | 5.7 µs | 2.7 µs |

One core writes 153 MB/s of pages from decoded columns, and 109 MB/s from Parquet. That misses the aim of 300 MB/s: the four fill
threads convert about 0.5 GB/s of Parquet, and the simulated cold start does not include that limit.

Much of that shortfall was the machine's load. The best of 30 passes over each column gave these MB/s, in nine alternating runs at a load of 60,
with equal output:

| Encoder | Median | Range |
|---|---|---|
| As above | 212 | 180 to 282 |
| The minimum and the maximum in eight lanes | 243 | 194 to 320 |
| That, and no search for runs after 40 values without one | 342 | 220 to 359 |

The two text columns take two thirds of the remaining time. The rate from Parquet was not measured again.

## Finding a page

A section of a manifest lists all row groups, and decoding one block's list takes about 70 µs. The direct path keeps only the *runs* of a
manifest, one for each block without slices, and searches the piece's directory. Corrections make that delicate: the piece of a file
keeps the row groups that were replaced, and a piece made later lacks those that an older manifest needs. `resident_pages.h` has the rule.
A key that spans two runs or two owners, and a list of keys, still use the section, and read the same pages.
On `month-end`, 92% of the slices took the direct path.

## Reading

One file for each piece stays, with a table of open descriptors. A few preallocated files were planned. They need an allocator
and a durable index, as [before](resident-store.md), and would save only the `open` of a piece that was not read in the last second.
At 0.5 million pieces that is many of the reads, so they remain worth measuring on a real disk.

`O_DIRECT` is used only if the disk cache is over four times the memory. Otherwise it would turn hits of the page cache, which
complete on the spot, into device reads. A standalone prototype took 11 µs of CPU for each direct read through io_uring, and 62 µs on the former
path. That gain has not been measured in the server.
