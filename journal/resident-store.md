# Resident pieces and their fill

## Problem

The disk cache filled on demand, one row group of about 28 KB for each request. The store limits
requests, so at 250 TB the model gave 3.6 days for a cold start. The residency plan says what each
replica should hold; the replica needs a place for that, and a way to get it in few requests.

## Where the bytes go

The figures in this table are calculated for a disk of 2 TB, not measured.

| Option | For | Against |
|---|---|---|
| Insert each row group of a fetched block into `DiskCache` | No new format | 65 million index entries, 782 MiB and 6.6 s at start-up. Its eviction is by segment age, so planned data that is rarely read is evicted or rewritten for ever, and a replaced block cannot be freed |
| Large files with an allocator | No `open` for each read | Needs a durable index, and compaction or fragmentation handling, which the file system already has |
| **One file for each piece** | 0.5 million entries. Eviction is an unlink. The name is the index, so nothing can disagree with it after a crash | An `open` and a `close` for each read. A piece occupies whole 4 KiB blocks: about 12% more for the 16 KB partitions of `pinebrook` |

An I/O thread must not block in `open`, so it uses `openat2` with `RESOLVE_CACHED`, then `preadv2`
with `RWF_NOWAIT`. If either would block, or the kernel is older than 5.12, a `disk-read` thread
reads. A cache of descriptors would save the `open`, but compete with connections for the limit.

Nothing is synchronized. A truncated file has another size than its name, and any other damage fails
the checksum of the extent that is read. The name includes a content checksum: without it, the piece
of another database with the same object ID would count as held until a read found otherwise.

A piece is the run of row groups that overlap the range, without the Parquet footer. A read may span
pieces, so when ranges are split or merged the new pieces come from the replica's own disk.

## Order and eviction

`FillScheduler` has the order; `FillInventory` turns tables and plans into its demands. Both are pure.

- **Unplanned pieces are not erased at once.** After a restart every piece is unplanned until the
  plan has arrived and the sections are read, and after an UPDATE the blocks that the new manifest
  keeps are unplanned until it is read. Each gets a grace period of 2 s, whose clock stops while tables
  or sections are being read. Forbidding eviction during such reads was rejected: continuous commits
  would starve the fill.
- **Nor are they kept until the fill needs their space.** That was the first design. With a small
  plan, dropped data would then take the whole disk from the demand-filled cache. They go as soon as
  the disk is 15/16 full, whichever side fills it.
- **A second owner waits for the first.** Both learn of a commit at the same time, so asking once
  and then reading the store would read every new block twice. It waits up to 16 s, but only while the
  first owner answers that it lacks the piece. On a real cluster, both owners at first still read
  every piece from the store: a new primary sends its plan 5 s before its list of members. So a
  replica that knows no peer waits too.
- **A failed write pauses the fill for 10 s.** Otherwise a full disk would spend the quota on
  bytes that are discarded.
- **Row group checksums are not kept.** They would take 7 KB for each block, 3.5 GB in all. A transfer
  reads its section again, to verify the bytes before they are stored.

A commit costs one comparison for each page of the changed table's partition map, and a visit of the
partitions of the changed pages. A plan costs one pointer comparison for each table, and a visit of
the tables that changed. A change of priority reads nothing.

## Limits

A piece that is damaged or deleted while the server runs is noticed at its next read, not before.
`TableLoader` stays: it loads the table versions of the default placement, which have no range.
