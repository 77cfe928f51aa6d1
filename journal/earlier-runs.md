# Earlier runs of the fault tests and component benchmarks

These results are from commits up to `1a8d3a3`. [Performance](../docs/performance.md) has the current figures, and
[Testing](../docs/internals/testing.md) describes the checks.

## Random faults

Nine clusters of three candidates and two replicas, in about 10 minutes, at commit `f78d50b`.

```sh
FENCELINE_FAULT_SEED=9100 FENCELINE_FAULT_SEED_COUNT=9 FENCELINE_FAULT_COUNT=150 \
  .deps/toolchain/bin/pytest -n 3 -rP tests/faults/test_random_faults.py | grep -E '^checked|passed|failed'
```

| Faults | Takeovers during an upload | Reads | Acknowledged changes | Failed changes | Unknown outcomes, applied / discarded | Increments | Violations |
|---|---|---|---|---|---|---|---|
| 1,354 | 295 | 74,274 | 19,953 | 1,501 | 64 / 526 | 30,514 | 0 |

The faults are 227 kills, 203 kills that lose the cache disk, 233 freezes, 108 network cuts, 239 cuts of one
server from the store, and 344 periods of failing, stalled or corrupt store requests. Each cluster ends with
a bucket whose data objects are exactly the referenced ones.

## On separate machines

The figures are from commit `edf67d8` on seven virtual machines: the emulator (`s3` profile), two candidates,
three replicas and the clients. The servers have disk caches, TLS, `--retention 2s` and `--checkpoint-interval 8`.
`fenceline-bench` runs 500 queries/s and 1,050 partition changes on the [`small` profile](../docs/benchmarking.md)
beside the recording clients, while 27 faults, some overlapping, follow a fixed schedule for 280 s.
[The audit](../journal/audit.md) lists each promise with its check, and has an earlier run on 40 replicas.

| Fault | Count |
|---|---|
| Power loss, which drops unsynced writes and closes no connection | 12: three each of the primary and the emulator, two each of a replica and of all six machines, one each of both candidates and of all replicas |
| Freeze of the primary, a replica or the emulator, for 6 to 12 s | 4 |
| Network partition of the primary or two replicas, for 7 to 10 s | 5, of which three are one-way |
| Jump of the wall clock by an hour and back, on the primary, a replica or both candidates | 3 |
| Late writes; corrupt bodies; a switchover | 1 each |

| Takeovers | Reads | Acknowledged changes | Failed changes | Unknown outcomes, applied / discarded | Increments | Violations |
|---|---|---|---|---|---|---|
| 14 | 6,283 | 1,812 | 26 | 4 / 16 | 993 | 0 |

All 169,180 queries of `fenceline-bench` get the right answer, and no process exits on its own. Afterwards
`fenceline verify` finds no damaged object and no orphan. Faults cost time: the lookups' p99 is 11 s, retries
included, and the recording clients commit nothing for up to 11 s. A writer that is connected to a
partitioned primary waits until the partition ends.

## Time to take over

`PYTHONPATH=tests .deps/toolchain/bin/python -m faults.measure_takeover` measures the time from a fault
to the next acknowledged change, reconnection included. It uses the `s3` store profile, the default 2 s
lease and 12 trials of each fault. The figures are from three runs of 4 trials, on an idle 32-core AMD EPYC.

| Fault of the primary | Until a standby is the primary: median (range) | Until the next change |
|---|---|---|
| Kill | 2.4 s (2.0–2.8) | 2.9 s (2.7–3.3) |
| Freeze | 2.3 s (2.1–2.6) | 2.9 s (2.7–3.2) |

Meanwhile the replicas answered all of 13,067 reads. The client has a `connect_timeout` of 2 s, which each
attempt on a frozen server uses up, so a longer one delays the change. To spare clients a second attempt, a
standby that is about to take over holds new connections for up to 1 s before it reports its role.

## Growth with the number of changes

`PYTHONPATH=tests .deps/toolchain/bin/python -m faults.measure_growth` takes about 3 minutes. It uses the
`fast` store profile, a retention of 1 s and 100 connections, on a shared machine of that type. Times are the range of
three trials.

Each change updates one row of 50 tables with 100 rows each. The bucket is measured after collection.

| Changes | Objects | Bytes | Start of a candidate, empty cache | Start of a replica, empty cache |
|---|---|---|---|---|
| 1,000 | 109 | 82,455 | 0.12–0.13 s | 0.11–0.15 s |
| 10,000 | 111 | 142,366 | 0.10–0.16 s | 0.10–0.15 s |
| 100,000 | 121 | 87,747 | 0.15–0.17 s | 0.13–0.16 s |

With the default retention, garbage stays for 10 minutes after its change or the last takeover. In one run of
100,000 changes in a minute, the bucket held 208,000 objects (52 MB), and 84 objects (1.9 MB) after collection.
Before collection, on the `s3` profile, servers started in 0.9 to 1.4 s, and a change followed a kill within 2.8 s.

A replica with an empty cache looks up 2,000 random keys in a table of 10,000 rows. Single-row inserts
leave lookups as fast as a bulk load does, but filling the cache takes more requests.

| Written by | Store requests, first lookup | Store requests, all lookups | Median lookup |
|---|---|---|---|
| One statement | 4 | 13 | 41–52 µs |
| 10,000 single-row inserts in random order | 5 | 20 | 30–42 µs |

## The simulator of the protocol

Seeds 1 to 200,000 pass. They simulate 23 days, with 2.9 million commits, 400,000 takeovers, 250,000 crashes
and 47,000 writes into truncated slots. A seed takes about 2 ms.

## Backup

Both stores are emulators with the `s3` profile, on one 32-core machine that was otherwise fully loaded. The command is
`PYTHONPATH=tests python -m faults.measure_backup sizes`. Each undo ran three times, and the rest once.

| Table | 80 MB, 12 partitions | 800 MB, 120 partitions |
|---|---|---|
| `RESTORE` of the dropped table; of a partition | 0.30–0.45 s; 0.30–0.38 s | 0.40–0.44 s; 0.30–0.44 s |
| First copy | 3.0 s | 5.5 s |
| Lag at 20 corrections/s: median; maximum | 1.9 s; 2.9 s | 1.9 s; 2.8 s |
| Promotion, of which 10 s are the listing delay | 15 s | 15 s |

Under [`month-end`](../docs/benchmarking.md#month-end) with 10 million rows and 1/40 of its queries, but all its jobs and corrections, the lag was at
most 2.7 s. A commit's objects are copied only after it, so a large load adds its transfer time, and the deletion of a large table adds its own.

A promotion makes one request for each current manifest, and one for each 1,000 objects. For 250 TB that is 1.8 million, or 9 minutes at
3,500 requests/s. This is computed from `verification_benchmark reincarnate` with 90 and 900 tables, which took 22 and 88 s.

## The cost of history

History retains what commits replace. These figures are computed for 250 TB, of which 90 GB are loaded each hour.

| Retained for 7 days | Size | Of the database |
|---|---|---|
| Partitions that the hourly job drops or replaces, if as large as its loads | 15 TB | 6% |
| 20 corrections a second, at up to 100 KB of replaced metadata and row groups each | 1.2 TB | 0.5% |

At $0.023 for a GB and month, that is about $375 a month. `fenceline verify` prints the actual size as `history_bytes`.
A commit makes no further request, and a server holds about 512 commits and 1,000 clock readings whatever the period.

## Cache components

Build a program with `cmake --build build --target NAME`, and run `build/tests/NAME`. The figures are
from a 32-core AMD EPYC virtual machine, which was busy except for `cache_benchmark`.

| Program | Measure | Result |
|---|---|---|
| `cache_benchmark` | Store reads per read with 40 caches, each of 1/125 of the data: private, and pooled | 0.42 and 0.11 |
| `peer_benchmark` | CPU time of a round trip with a 1 KB reply, both ends, 199 connections in use | 30 µs (28–47 in three runs) |
| | The same with a 30 KB reply and 39 connections | 57 µs (47–66) |
| | A 15 KB stream message reaches 200 followers over loopback, p50 | 5.0 ms (1.5–8.6) |
| `disk_cache_benchmark` | A 30 KB hit in the page cache, with verification | 8.6 µs (one run) |
| | Start-up with 2 TB in 65 million entries, key lists in the page cache | 6.6 s, 782 MiB at the peak (one run) |

## The store emulator

On the `fast` profile, with the emulator and the C++ store client on one 32-core AMD EPYC virtual
machine (median and range of three runs). The first phase writes 2 million objects, with which the
emulator takes 455 MiB of memory.

| Request | In flight | Requests/s |
|---|---|---|
| GET, 1 KB | 128 | 77,400 (73,700–77,900) |
| GET, 30 KB | 128 | 69,200 (62,900–72,400) |
| PUT, 1 KB | 256 | 63,600 (62,600–65,300) |
| PUT, 30 KB | 256 | 20,300 (19,500–20,600) |

```sh
build/bin/fenceline-store-emulator --dir /tmp/store --listen 127.0.0.1:9000 --profile fast &
cmake --build build --target store_benchmark && build/tests/store_benchmark http://127.0.0.1:9000 2000000
```

## Statement statistics and catalogs

Recording costs a cached lookup about 1.5% of its instructions, and a lookup with a new text 3.7%
(`tests/benchmarks/count_lookup_instructions.py`, x86-64).

With 1,000 tables, a cast to
`regclass` takes 10 ms and a scan of `information_schema.columns` 27 ms (psql's `\timing`, on a
shared AMD EPYC machine).

## Versioned buckets on MinIO

A commit slowed from 21 to 59 ms after 14,000 commits ([L86](bugs/bug-L86-lease-versions-on-minio.md)).
