# The fill's writeback, and a restart's reads

## Problem

In a model-run test of release 4, one replica with `O_DIRECT` loaded 8 to 10 GB beside 1,000 resident lookups/s. Up to 9 GB of dirty pages accumulated.
While the kernel wrote them, the lookups' p99 was 10 to 101 ms, against 1 ms without a fill. Starting each file's writeback at once gave 5 to 16 ms.
A restart read 4 to 6% of the cache, because `discard_incomplete_piece` reads the directory of each piece, with readahead.

## Options

| Option | Verdict |
|---|---|
| Write with `O_DIRECT` | Not built. It needs aligned buffers and sizes, and staged pieces are read again at once, from the page cache |
| `fdatasync` for each piece | Not built. It also commits the journal and flushes the disk's cache, which a cache does not need |
| **`sync_file_range` for each piece, and a wait from 256 KiB on** | Built. The four fill threads then have at most four large files in flight, so the disk paces the fill |
| **`POSIX_FADV_DONTNEED` for packed pieces that lookups read with `O_DIRECT`** | Built. Nothing reads those pages, and they would displace the metadata |
| **`POSIX_FADV_RANDOM` for the read of a piece's directory** | Built. The pages that are copied to a peer keep their readahead |

A store below 1 GiB leaves its writeback to the kernel. A staged piece is not awaited, because lookups wait for its load.

## Measurements

These are of the system calls alone, with 50 files of 4 MiB on ext4, and not of a server.

| | Before | After |
|---|---|---|
| Dirty pages after the writes (`cachestat`) | 51,200 | 0 |
| Share of the files that the reads of their directories took from the device | 6.25% | 0.88% |

## What remains

- The lookups' p99 during a fill of 10 GB has not been measured with this change, because no idle machine was available.
- The fill's CPU time is unchanged: 10 to 13 s for each GB, mostly in `pack_piece`.
- A restart still reads 0.9%, or 18 GB of 2 TB. To read nothing, the first lookup that misses a row group within a piece's range should report that piece as lost.
