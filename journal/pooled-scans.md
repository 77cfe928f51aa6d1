# Reports in the pool

## Problem

A scan read each row group as a lookup does: one message for the whole row group, one GET if it was
cold, and an entry in the memory cache. With 130 MB partitions, 18 reports a second raised the lookups'
p99 on 40 replicas from 74 to 1,756 ms. A report needs under a third of the bytes that it moved.

## Decisions

- **A scan is large** from 4 MiB of row groups if they are a quarter of their blocks, and otherwise from
  64 MiB. Size alone would take one account's rows in 120 partitions for a report, and stop caching
  them. With a limit, only what the scan has already read counts, so `LIMIT 10` still reads one row group,
  and `ORDER BY amount LIMIT 10` becomes large.
- **The unit of fetching is the block, and that of decoding the morsel.** Larger morsels would need
  the memory of a decoded block for each thread. Four blocks of compressed chunks wait instead.
- **An owner returns column chunks, from its cache only.** A checksum covers a whole row group, so the
  owner verifies it, and the reply has a checksum of its own. If owners read the store, a cold
  partition would take a GET for each piece of a block, and cross the network twice.
- **One peer request is in flight for each scan, with a reply of 256 KiB.** Asking all owners at once
  would put 35 MB into the asking replica's link, ahead of its lookups. By calculation, one reply delays
  them for 9 ms at 30 MB/s. This is not measured: the machine could not shape a link with a delay.
- **Disk reads block the low-priority thread that needs them.** The `disk-read` threads stay free for
  lookups, and the number of background threads bounds the disk's queue.
- **Decoded columns are cached if those of the whole table take at most 3/4 of the memory cache**, or
  while it has unused space. S3-FIFO alone did not protect the lookups: a repeated scan hits the
  ghost queue and enters the main queue, and decoded manifests skip probation. A scan of whole
  partitions therefore caches no manifests of such a table either.
- **A slot belongs to a scan, and expires after a second without a fetch.** A slot for each statement
  would let two idle clients stop all reports. A slot for each fetch would bound the I/O, but not the
  number of scans that hold blocks and hash tables. The queue is ordered by the start of the statement,
  so the second scan of a join does not wait again from the end. A scan from decoded columns needs no slot.
- **A background request waits ten times as long for a probe.** Its thread can be preempted between
  reading the clock and sending the probe, and a false bypass sends the peer's lookups to the store.
  This was found by reading the code, not by a failure.

## Results

One partition of 4.6 million rows, 119 MB, 26 blocks and 4,507 row groups; three replicas with 32 MiB of
memory on one machine, at a load average of 30 to 90 on 32 cores. One other replica owns the table.
CPU time is that of all replicas. The versions alternated: four runs before, and two after.

| One report | Before | After |
|---|---|---|
| Cold, `s3` profile: GETs | 4,507 | 26 |
| Messages | 4,508 | 151 |
| CPU time; elapsed time (s) | 2.8–3.1; 2.7–3.0 | 0.57–0.80; 0.9–1.3 |
| From the pool: messages | 4,508 | 151 |
| Bytes between peers | The 116 MB of the row groups | 34 MB |
| CPU time; elapsed time (s) | 0.68–0.93; 0.18–0.65 | 0.38–0.47; 0.16–0.43 |

The same replica then answered 1,000 lookups a second, with Zipf-distributed accounts, alone and beside
four clients that repeat the pooled report. Each run has two samples of 5 s.

| Lookups | Before | After |
|---|---|---|
| p99 alone (ms) | 3.7–7.4 | 1.4–7.9 |
| p99 beside reports (ms) | 16–26 | 1.6–9.1 |
| p50 beside reports (ms) | 0.8–1.4 | 0.4–0.6 |
| Share answered from memory beside reports | 0.27–0.31 | 0.73–0.77 |

Two further runs of the new version are left out, because the asking replica was itself the owner. The
changes were not measured one by one.

With the residency plan, six replicas of 128 MiB of disk in three zones, and two copies, a report took
101 messages, 22 MB, no GET and 0.37–0.42 s of CPU. The lookups' p99 was 1.4 ms alone, and 1.3–1.4 ms beside
12 reports a second. With nothing resident, it was 3.0–3.3 and 4.4–5.1 ms. Each is one run on loopback, at a
load average of about 20.

## Not done

- A cold scan has up to four GETs of 4 MB in flight, and nothing limits their rate. On a slow link they
  can delay lookups. A small `SO_RCVBUF` for background requests, or a byte budget, would bound that.
- An owner reads and verifies whole row groups, so its disk moves all 116 MB. Checksums for each chunk
  would avoid that, with larger manifests.
- A cold scan still asks the owners, because they may hold row groups on demand.
- A scan does not ask the provisional owners of staged blocks. It reads the store until the owners have them.
- Partial aggregates at the owners would remove the 34 MB too.
