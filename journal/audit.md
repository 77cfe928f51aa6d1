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
On 47 machines, at the `pinebrook` load on 40 replicas, this schedule of 220 s ran three times. A violation of
any promise in the first table would have been counted. Only four replicas' disks dropped unsynced writes.

| Fault | Count |
|---|---|
| Power loss, which closes no connection | 9: five of the primary, two of a replica, one of both candidates, one of all replicas |
| Freeze of the primary, a replica or the emulator, for 7 to 10 s | 3 |
| Network partition of the primary, both candidates or ten replicas, for 8 to 12 s | 4, of which one is one-way |
| Store faults for 8 to 16 s: 503, late writes, corrupt bodies, lost replies, an outage | 5 |
| Loss of four replicas' cache disks; a switchover | 1 each |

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

## Second audit

Another model that wrote none of the product repeated the audit after the changes since `86425d6`.

### What the record missed

| Gap | Change | Evidence that it is reached |
|---|---|---|
| The random workload wrote no manifest object: every manifest fitted into the partition map. At full size none does | The large table has three indexes | 72 and 91 manifest uploads in 20 faults, against 0. The test asserts that there are some |
| No `SELECT FOR UPDATE` | A client reads the counter under the lock and writes the sum | Without the clause, the checker reports `LOST_UPDATE` |
| No MERGE or upsert, no repeated update of a block (deferred uploads), no delete of most of a row group | Four further changes of the large table | They are over a quarter of its changes. No defect was planted for them |

Objects that are streamed before their intent is durable are part of every commit. Still not reached under faults:
a partition with several manifests, and therefore their merging.

### Changes to existing tests

| Commit | Change | Finding |
|---|---|---|
| `2c521a3` | A kill at a store read may leave the new state | Justified. The held read can be a background one, and P5 allows either state. Every outcome is still compared on every server |
| `148031c` | The frozen primary's test has no listing delay | Justified. It removed the delay before, once the primary was frozen |
| `148031c` | Deletions fail for every key, not only for objects | More faults. The first injected failure can now be a slot's, but the rule stays for the whole test |
| `148031c` | The request rate under 503 is measured in the first 2 s | As strict: the same bound, before the back-off has grown |
| `cfbb5c3`, `017c808`, `c2e9f2a` | The simulator follows new interfaces, and is restructured | No check is removed. A tenth of the seeds also get a small garbage queue |

### Faults

| Run | Commit | Takeovers | Recorded reads | Acknowledged changes | Benchmark queries | Violations |
|---|---|---|---|---|---|---|
| The schedule of [guarantees.md](earlier-runs.md#on-separate-machines), as a rehearsal | `7811e9b` | 16 | 5,833 | 1,796 | 215,125 | 0 |
| The same | `edf67d8` | 14 | 6,283 | 1,812 | 169,180 | 0 |

During the rehearsal's load, `fenceline verify` reported one missing object, and none afterwards. It had
outlasted the retention of 2 s, which [operations.md](../docs/recovery.md)
rules out. The second run began with an empty log at epoch 19, probably because a candidate of the rehearsal
wrote its lease after the bucket was emptied.

Seed 9446 of the pool simulator fails, as the only one of 20,000. Its convergence check counts 152 store
requests for 150 blocks, 12 s after the last fault. A trace of the requests shows exactly one for each of those blocks. The other two are scans of
blocks from the fault phase, which one server sent after `wait_for_idle_store` had seen a second without requests.
A trace of the quotas shows why they waited 13 s. The primary granted their server 4.24 requests/s with a burst size
of 113, and crashed. A scan had to leave half of the burst size to lookups, and a larger burst size adds no tokens, so
the idle server admitted no scan until 57 tokens had accumulated. Scans now leave at most one second of the server's
rate. The check is unchanged, and the seed is a regression test. The server had itself crashed by then; the
simulator lets such a process run its tasks to their end, and counts its requests, which only makes the check stricter.

### The main job

The first three runs of `f78d50b` do not count, because their `--primary-dsn` lacked `target_session_attrs`.
Some job connections reached the standby and retried, and the other clients may have taken `min_lsn` from it.

| Build | Lookup p99, job and after, by run (ms) | During the job (ms) | Worst second (ms) | The same after one transaction (ms) |
|---|---|---|---|---|
| Before `86425d6` | 62–64, 59–61, 58–60 | 68–84 on the first client | | 88–214 |
| `f78d50b`, the runs that do not count | 67–71, 61–64, 59–62 | 67–162 | 138–653 | |
| `f78d50b` | 63–65, 60–62, 61–62 | 70–182 | 218–766 | 479–817 |
| With a limit of 128 KiB on the gaps in a warming read | 59–61, 59–60, 58–59 | 61–67 | 70–76 | 65–80 |

The earlier build needed 6.9 to 9.0 s for the job and 230 to 254 ms for one change. Its visibility's p99 was 67 to
82 ms, and a replica grew to 994 MiB.

Every job of `f78d50b` had one slow second, about 5 s after its start. The emulator's counters, sampled every
250 ms, showed 276 MB of downloads in half a second, against 8 MB otherwise, and then 5,700 TCP retransmissions.
[Warming](warming.md#warming-into-a-full-cache) joins a replica's own row groups into ranges of up to 1 MiB.
It was measured on 3 to 5 replicas. On 40, nearly all of such a range belongs to other replicas.

The last row has that one change on the replicas, and is now the default. It ran after the others, not alternately.
Its cost in requests on small pools is not measured.

The first run after a restart of the primary counted 11 requests for one change instead of 4, because the
primary was still loading table versions in the background. `fenceline verify` did not finish on the 17.5 GB bucket in 10 minutes.

## Third audit

It covers the changes since release 1 (`2fe5d90`). The auditor wrote none of the product. The promises of the
first two tables still apply, and are checked as there. No check found a wrong answer or a lost change.

### New promises

| Promise | Source | Check |
|---|---|---|
| No read lacks a change that was acknowledged `--max-staleness` earlier | Design 2, guarantees | `count_stale_reads` on the record of `check_pool_faults.py`, which isolates replicas for longer. With half the limit it must find some |
| A stale server refuses every statement | Same | `test_staleness.py`. By hand also prepared lookups, `EXECUTE`, Parse, `DECLARE`, `EXPLAIN`, catalogs, and open transactions at both levels: all 40001 |
| Owners return exactly the rows of the asker's version, however the table is divided | Design 3, caching | Every rule on `SplitTableGroup`; `test_split_lookups.py` compares random lookups with PostgreSQL |
| Plans, handovers, drains, hedges and staged copies are hints | Same | Every rule, under joins, drains and lost zones. The run fails unless the metrics show each mechanism |
| An index hides no row, directly after any change or rebuild | Design 3 | `check_index_changes.py`, on keyed, ordered and keyless tables; `fenceline verify` afterwards |
| A statement that restarts takes effect once, and leaves no orphan | Operations | `check_memory_restarts.py`: UPDATE, upsert, MERGE and INSERT, with savepoints and buffered rows |
| A slot that was streamed early is visible only if it became durable | Protocol | `test_early_slots.py` kills the primary before and after the write |
| A delta never gives another version | Same | Every rule. Each delta is verified against the object's checksum |
| A pipelined load stores every row, and refuses a duplicate key | SQL reference | By hand: 14 loads of 260,000 rows that leave key order or their partition at a random row |
| A cached plan over several tables follows REVOKE and changes of structure | Guarantees | By hand, six forms of join and subquery on a replica |
| The binder and both executors give PostgreSQL's rows | Lookup path | By hand, 142 edge cases, of which 120 ran as lookups. The only differences were 0A000 and the documented evaluation of a subquery in `CASE` |
| A cached partial aggregate is reused only for the same plan, rows and settings | Caching | By hand, 39 reports on 600,000 rows against PostgreSQL, in three time zones, and 20 of them after changes. No recorded table is large enough for one |
| A restored or incomplete bucket is refused | Protocol | Only located: `test_restores.py` |
| Losing a zone or changing members causes no refusal | Design 3 | Only located: `test_pool_failover.py`. The random record permits 40001, because its faults overlap |

Not audited: request counts and latencies. All runs were on one machine, with the emulator.

### What the record missed

No recorded table was large enough for a second key range, no lookup was compared with PostgreSQL on one, and
no partition was large enough for a background rebuild. Three defects were put into a copy of the server.

| Defect | Found by |
|---|---|
| Both owners return the row group at the boundary of a key range | `check_pool_faults.py`, `test_split_lookups.py` |
| A rebuilt index omits the segments that were written meanwhile | `check_index_changes.py` |
| A restart does not roll back its first attempt | `check_memory_restarts.py`, as objects that are never collected. No row was repeated, because an attempt changes its table only at its end |

The first `SplitTableGroup` changed 4,500 of 40,000 rows at a time, and no background rebuild ran: an update
counts twice, so the statement rebuilt the index itself. It now changes 2,000. In one run, no reader
of an isolated replica got an answer that was 2 s old, because all were waiting. A separate client now polls its position.

### Results

| Check | Commit | Result |
|---|---|---|
| `check_pool_faults.py`, seeds 7002 to 7005, on 2 candidates and 4 to 6 replicas | `765a15a` | Two seeds report `MIXED_SNAPSHOT`, which was the client's error; see below |
| The same | `7d9f8fb` | 203 faults, 40,258 reads, 7,938 acknowledged and 176 failed changes, 56 unknown outcomes, 10,168 increments, no violation |
| `check_index_changes.py`, 2 seeds | `765a15a` | 38 rebuilds, 64,506 rows compared |
| `check_memory_restarts.py`, 2 seeds | `765a15a` | 378 restarts, 81 commits. 25 transactions still ended with 53200, 23 of them at 64 MiB |
| The `small` benchmark profile | `150f31e` | Passed: 49,030 queries, none wrong, failed or refused. The load average was above 100, so its latencies say nothing |
| All of these with new seeds, and `test_random_faults.py` | `0e31657` | 94 faults, 12,679 reads, 3,802 acknowledged changes, 84 rebuilds, 325 restarts, no violation. `small` passed |

### Tests that were wrong

| Test | Cause | Change |
|---|---|---|
| `test_overload_refuses_lookups_but_no_commit` timed out in a third of the runs | Its 24 clients cycled through the same keys. A trace showed them in groups on equal keys within a second, 310 to 420 answers/s from 180 store requests/s, and refusals that stopped at 140 to 200. The quota's queue of 100 ms held all distinct reads | 48 clients with disjoint keys, and the same assertions |
| The recorded REPEATABLE READ transactions | Since `f1883ef`, `fenceline.partitions` shows the newest definition, as documented. A partition that was added between the last two statements looked like a mixed snapshot, three times in four runs | The tables are read last, which then fails with 40001. Every recorded transaction must still match one version |

### Changes to existing tests

| Change | Finding |
|---|---|
| The pool simulator's derived request replaces the slice | Weaker: each block has one request instead of two, and the evaluator is the simulator's own. The slice cache that it tested is gone. The two checks on split tables now run the real evaluator |
| The pool simulator does not count the requests of crashed processes | Justified. A real one sends none, and the count must still be exact |
| Cache unit tests expect the store's error code instead of 40001 | Justified. `CacheReader` now maps it, and the fault tests require 40001. The removed tests were of prefetching, demotion and slices, which are gone |
| `leaves_three_quarters_of_burst_to_lookups` sets `is_saturated` | It left the bound without saturation untested. `leaves_half_of_burst_to_lookups_unless_saturated` is new |
| `gives_unused_quota_to_scans` expects 1,025 instead of 1,050 | Justified. Scans now leave three quarters of the burst, and the tolerance is the same |
| `test_cache_warming.py` keeps one test | Justified. `test_staged_data.py` and `test_stream_deltas.py` test what replaced warming |
| `test_lookup_path.py` reads on both replicas | Stricter, but its table has one key range. `test_split_lookups.py` is new |
| `test_commit_outcomes.py` holds the saved plan, and interrupts no summary | Justified. The first keeps the primary cold, and summaries are gone |
| `test_general_scans.py` turns off warming; `test_cancellation.py` suspends the planner | Justified. Both need reads that wait for the store |
| `test_running_statements.py`, `test_takeover.py`, `test_limits.py` | As strict or stricter: waits for metrics replace sleeps, and truncation needs no retention |
| `test_block_rewrites.py` expects an index object for an UPDATE of another column | Format 2 does that by design; it costs one upload more than release 1 |
| `test_random_faults.py` no longer runs index maintenance every 200 ms | Its partitions are too small for a rebuild. `check_pool_faults.py` has that interval |
