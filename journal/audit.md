# Audit of the promises

A model that wrote none of the code listed the promises of the design, the README and `docs/`, reviewed
`tests/faults` against that list, and checked the record of clients under faults. The record holds each
transaction with its outcome and LSN, each answer with the server's position before and after it, and
each error with its SQLSTATE. "Rule" names a member of `Rule` in `history_checker.py`.

## Promises that a record under random faults can check

| Promise | Source | Check |
|---|---|---|
| P1: an acknowledged change is saved, row changes and several tables included | Design, guarantees | `LOST_CHANGE` for every later `latest` read; the final state on every server |
| P1: every referenced object is readable by then | Same | Servers that lost their cache return the same rows; `fenceline verify` after each local run |
| P2: one version of each table, all tables at one position | Same | `MIXED_VERSION`: columns and rows of two tables equal one state of the model. `PREMATURE_READ` |
| P3: no old answer after replay, also through a cached plan | Same, README, SQL reference | `STALE_READ`, for simple and prepared statements |
| P4: replicas neither write nor delete | Same | `REPLICA_WRITE`: the store's count for the replicas' key, refused requests included |
| P5: a change is wholly present or absent everywhere | Same | `MIXED_VERSION`, `PARTIAL_CHANGE` |
| A position never decreases, across restarts too | Same | `REGRESSION`, for positions and for the versions that answers imply |
| LSNs are unique and follow real time | Guarantees | `COMMIT_ORDER` |
| No lost update | Guarantees | `LOST_UPDATE`: the counter, the values returned, and the receipts |
| `min_lsn` and `latest`; a session on the primary reads nothing stale | Guarantees | `STALE_READ`, `LOST_CHANGE` |
| 40001, 25006 and 57P01 mean that nothing changed | Guarantees | `UNCOMMITTED_READ`; the rows of each attempt are unique |
| An unknown outcome is decided once | Guarantees | The writer commits and reads; every other answer must agree with what it saw |
| Faults cause only the documented errors | Guarantees, operations | `UNDOCUMENTED_ERROR` |
| A cursor finishes on its version, and never with fewer rows | Guarantees, SQL reference | It is fetched after a pause, and must match a version not after its `DECLARE` |
| REPEATABLE READ reads one position, or fails with 40001 | Same | `MIXED_SNAPSHOT` |
| Buffered inserts precede later statements, and savepoints undo them | SQL reference | Transactions of inserts, `ROLLBACK TO` and `DELETE`, compared with the model |
| A cache, a peer or a slice never gives a wrong answer | Caching | Every rule, on tables larger than the memory cache, with lost disks and corrupt replies |
| Both query paths give the same rows; an index summary hides none | Lookup path, storage format | Both paths are compared with the same model |
| Writes resume after a takeover; every server catches up | README, protocol | The run ends with 10 acknowledged changes and the final state on every server |

## Promises that need a scenario of their own

A random record cannot attribute a wait to one of several overlapping faults, and does not show the
bucket. A [second review](fault-testing.md#review-of-each-scenarios-clauses) compared the tests in
`tests/faults` with each clause of their scenarios. The last four rows were only located.

| Promise | Test |
|---|---|
| No query waits for an upload | `test_no_query_waits_or_fails_during_a_slow_map_upload` |
| No replica delays a change | `test_dead_and_paused_replicas_do_not_delay_changes` |
| Cached queries continue in a store outage | `test_cached_queries_continue_while_the_store_is_down_for_a_minute` |
| Only the stated assumption on clocks is needed | Four tests of clocks in `test_degraded_resources.py` |
| A candidate refuses a store without conditional writes | `test_candidate_refuses_a_store_without_atomic_preconditions` |
| Collection deletes nothing live and leaves no orphan | `test_collection.py`, and the end of each local random run |
| Privileges apply on replicas and to cached plans | `test_privileges.py` |
| A rolling restart causes only retryable errors | `test_rolling_restart.py` |
| An import is one transaction, and an export one version | `test_import_export.py` |
| A restored bucket gets a new incarnation | `test_reincarnation.py` |

Not audited: SQL semantics, limits, encryption and figures of speed, which do not depend on faults.
No record is from Amazon S3.

## What the earlier record missed

The checker's rules were sound, but the workload was too small to reach much of the server: tables had
one row group in each partition, one map page and no index summary, and always fitted in memory. Every
read was one simple statement. Five defects were put into a copy of the server, and the random test was
run with 20 faults.

| Defect | Earlier workload, seed 1 | Extended workload, seeds 1 to 3 |
|---|---|---|
| The slice cache ignores the request | Passes | Fails on both seeds that have a small cache |
| `ROLLBACK TO` keeps buffered inserts | Passes | Fails on all |
| REPEATABLE READ takes a new snapshot for each statement | Passes | Fails on all |
| A streamed map page is replaced by an older one of its size | Passes | Fails on all |
| An index summary excludes partitions that it does not cover | Passes | Fails on all |

The last defect survived the first extension, whose large table rarely had the five filled partitions
that a summary needs. Six partitions are now never dropped.

Three further gaps were in the clients and the checker:

- A writer replaced an LSN that was not above its previous one by the bounds of a later commit, which
  would have hidden a log that went back after a takeover. It now does so only for a change without effect.
- An increment with an unknown outcome could have kept its receipt without the increment, or the reverse.
  `PARTIAL_CHANGE` rejects both, as `test_history_checker.py` shows.
- Every writer waited for a frozen primary, so its successor committed nothing that the old primary could
  miss. One writer now connects anew for each change.

One weakness remains: a lost connection is always a permitted error, so the record does not show a crash.
The local runs check each process's exit status and log instead.

## Results

On one machine, the long run of the extended workload (1,206 faults) found no violation at aa15250.
On separate machines, at the `pinebrook` load, the schedule of [guarantees.md](../docs/guarantees.md#on-separate-machines)
ran three times. A violation of any promise in the first table would have been counted.

| Commit | Takeovers | Recorded reads | Acknowledged changes | Benchmark queries | Violations, wrong or refused queries | Longest time without a recorded commit |
|---|---|---|---|---|---|---|
| aa2d6b0 | 10 | 22,103 | 2,272 | 8,464,262 | 0 | 41 s |
| df67a2e, invalid | | 61,730 | 2,514 | 3,317,929 | 0 | |
| df67a2e | 12 | 55,888 | 2,097 | 5,759,865 | 0 | 12 s |

The second run does not count: its schedule started 160 s late, so the load covered only about three of the
faults, and the recording about two thirds. The third started its clients from the schedule itself.
The 17.5 GB bucket was not checked with `fenceline verify`, and the default retention of 10 minutes
outlasts a run, so only the local runs test collection of what the faults leave.

The first run had two findings, neither a wrong answer:

| Finding | Cause | Change |
|---|---|---|
| After both candidates lost power, writers needed 41 s to resolve their unknown outcomes | They read `fenceline.partitions`, as the getting-started page advises. It loaded all 9,000 tables within the cold primary's quota, failed with 40001 until then, and made writes fail too | With `WHERE table_name = ...` it loads only that table. The same fault now costs 9 s, of which the candidates are off for 5 s. `test_unreadable_version_fails_only_its_table` fails without the change |
| The benchmark's job stalled for 2 minutes after a power loss | Its connections awaited a reply from a machine that had closed none of them | The guarantees page tells clients to set `keepalives_idle`, and the later runs did |

What remains slow:

- A writer that is connected to a partitioned primary waits until the partition ends (12 s here), although
  the successor took over after about 2 s.
- Losing four cache disks, or cutting off ten replicas, exceeds the store's request limit. Lookups that miss
  the cache then get 40001, and the p99 with retries is 3 to 12 s until a few seconds after the fault.
- After all replicas lose power for 3 s, the p99 needs about 25 s to return to 60 ms.
- While a tenth of the store's replies were corrupt, 379 `latest` reads and writes failed with 40001.
- Other queries on `fenceline.partitions`, and all on the other catalogs, still load every table.
