# Sorting writes that exceed memory

## Problem

A statement wrote its buffer into the table whenever that reached 512 MiB. With shuffled input, each
buffer touches every block, so the work was quadratic. `UPDATE` held all its new rows until it knew all
its old ones, and was refused above 2 GiB.

## Decision

A full buffer becomes a run, sorted by partition index and primary key, in one unnamed file. One key
over all partitions makes input that is scattered over 2,000 partitions the same problem as one large
partition. Rows without a key are numbered, which keeps their order. The merge feeds the existing
writer with consecutive key ranges, for which that is linear.

- **Sorted input uses no disk.** A full buffer is written directly if its rows follow those already
  written, and it appends to at most one partition for each 8 MiB. An append can rewrite the last block.
- **The merge has no heap.** Each step takes, from every run, the rows up to the least of the current
  chunks' last keys, and sorts those. That copies ranges of columns instead of single rows. A heap
  merge was not built, so the gain is not measured.
- **At most 128 runs merge at once,** and fewer if long rows make large chunks.
- **Deletions** stay in memory as 8-byte ordinals, and apply with the first write to their partition.
  A block that a large `UPDATE` changes can therefore be written twice.

DuckDB's sort was not used: its temporary files stay disabled, and COPY would have to convert every
row to DuckDB's vectors and back.

## Figures

One `\copy` of shuffled rows with six columns, `--query-memory=128MiB`, four compute threads, on a
machine at load 25 to 30. Single runs.

| Version | Input | Seconds | CPU seconds | Growth of resident memory | Uploaded, and read back |
|---|---|---|---|---|---|
| Before (ignored the budget) | 1,238 MiB | 10.5 | 34 | 1,210 MiB | 2.9 and 1.9 times the table |
| External sort | 122 MiB | 1.5 | 3.1 | 218 MiB | 1.01, nothing |
| | 1,238 MiB | 18.0 | 30 | 217 MiB | 1.05, nothing |
| | 1,238 MiB, 2,000 partitions | 18.0 | 39 | 234 MiB | 1.04, nothing |
| With `MIMALLOC_PURGE_DELAY=0` and no huge pages | 1,238 MiB | 31.5 | 50 | 79 MiB | 1.05, nothing |

Time is linear and memory is constant. The last row shows that the allocated memory stays within the
budget; the rest is freed memory that the allocator keeps, and returning it at once costs 66% more CPU.
At this size the old version was faster, because it used ten times the budget: a key range of 11 MiB
holds too few blocks to occupy four threads.

## What the first version missed

- Rewriting stored blocks was outside every limit: 16 partitions times 4 blocks were decoded at once.
  An `UPDATE` of 1% of 16 partitions grew the server by 394 MiB under a budget of 256 MiB, and by
  68 MiB with `RewriteThrottle`.
- One block is always rewritten, whatever the budget. Rows that compress 100-fold make blocks of 48 MiB
  when decoded, so under a budget of 32 MiB the server grew by 336 MiB.
