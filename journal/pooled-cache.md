# Pooled cache

## Problem

The store allows 3,500 requests/s, and the workload has 18,000 queries/s over data that is 125 times
one replica's cache. That allows 0.19 requests per query. An LRU model of the billing workload gave
2.4 for private caches and 0.057 for the same 40 caches pooled.

## Options

`tests/benchmarks/cache_benchmark.cpp` has 40 caches on real sockets, 125,000 extents of 30 KB with
Zipf 1.01 popularity, and 400,000 reads after as many for warm-up. Three runs on an idle machine:

| Option | Store reads per read | p50 of a read, store latency excluded |
|---|---|---|
| Private caches | 0.422, 0.421, 0.423 | 1 µs |
| Pooled | 0.113, 0.113, 0.112 | 535, 500, 492 µs |

Pooling trades a round trip of well under 1 ms for 3.7 times fewer reads that cost 30 ms and quota.
The benchmark overstates the round trip's share, because it decodes nothing: a server keeps the
columns that it decoded, and does not ask the owner for them again. For the same reason the server
that asks keeps no copy of the bytes, which would spend the pool's memory on duplicates.

Later work is in `peer-transport.md`, `admission.md`, `cache-policy.md` and `owner-evaluation.md`.

One owner serves 13,500 to 14,600 reads/s, or 70 µs each, on one thread at each end. That is far
below what AES-GCM and loopback allow, but at 18,000 queries/s on 40 replicas it is a few percent of
that thread, so it stays. Scans through the pool will reach this limit first.

## Telling a slow store from a frozen owner

A fixed timeout cannot do it. The owner's own store read takes 100 ms at p99, so a short timeout
duplicates store reads, and a long one makes every read wait for a frozen owner. The server that asks
therefore sends a probe after 40 ms, which the owner answers without the store.

The first version bypassed a silent owner for one second and then sent it reads again. Each second,
every read for that owner would then have waited up to 100 ms, and a false alarm cost a whole second
of that owner's hits. Now the bypass ends when a probe is answered, and no read serves as the probe.

## Faults found

By running it:

- No peer connection was ever established. With `verify_peer` on the accepting side, OpenSSL treats
  a pre-shared key as a resumed session and fails with "session id context uninitialized". Reads
  still gave right answers from the store, so only the tests that count store reads or ask who
  answered failed. Only the connecting side verifies now.
- With half of all requests throttled, the start-up check of conditional writes failed whenever all
  eight racers of one race got 503: about 2% of checks. A throttled racer also proved nothing about
  the precondition. Racers now repeat until the store accepts or rejects them.
- An empty range produced a malformed `Range` header. MinIO answered 416, and the emulator the whole
  object.

By review, each now with a test:

- A channel that overflowed dropped one message and could send later ones before it closed, which
  left a gap in an ordered stream.
- Disk entries were identified by their 64-bit checksum alone, which was also their verification.
  XXH3 is not collision-resistant, so one row group could have been served for another. The key now
  includes the object and the range.
- The disk cache counted segments, not bytes, so it exceeded its size after a restart with a smaller
  one. After a failed write it evicted nothing, and so stayed full of old entries.
- A shared read ignored its waiters' deadlines, and a lookup could join a scan's read that was
  waiting for quota.
- A scan's wait for quota counted against its 4 s store timeout, so concurrent scans could fail each
  other with 40001.

By review, without a test of their own:

- An eviction rewrote every entry in use, so one write could rewrite the whole cache three times,
  while writers occupied both disk threads. An eviction now rewrites at most three quarters of its
  segment, and reads have their own threads.
- After a network partition, a connection stayed silent until TCP's next retransmission. It now
  closes when data is unacknowledged for 10 s.
