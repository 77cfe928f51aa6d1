# Fault testing on real processes

## Problem

The simulator runs the protocol, but models the catalog, the cache, the sockets, the sessions and the
transaction layer. A promise can also break in those, or between them. These tests see only what a
client sees, and were written without sharing code with the server.

## The checker

| Option | Result |
|---|---|
| A general linearizability search over SQL histories | Not built. It is exponential in the unknown outcomes, and replicas are allowed to lag |
| One writer for each group of tables, and a model that gives the whole expected answer | Chosen. An answer maps to the versions that could give it, and each promise is a bound on that version. One pass checks it |

A single writer hides lost updates, so three more clients increment one row. Half of their increments
also insert a receipt into a second table, which identifies each transaction afterwards.

After 08007 or a lost connection, a read alone decides nothing: the slot can land later. The writer first
commits a row to another table. These clients lose a connection only when its server dies, so that commit follows the unknown slot or the fence in the log, so the read
after it is final, and its LSN bounds the unknown one.

"No query waits" and "no replica delays a change" are tested without a time limit. The upload is held, or
the replica stays frozen, until the queries or changes have finished.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| `read_consistency = 'latest'` on a primary trusted the lease. After a standby's monotonic clock jumped 10 s, the standby took over early and committed, and the old primary answered without that row | Comparing the documented assumption ("needs no clock") with the session code, then a test that shifts one server's clock | `latest` reads the log on every server |

The random schedule found no violation. It first ran after the simulator's findings were fixed.
The long run was repeated with the same seeds at commit 36ff1cb, after later changes to storage and the
cache, and again found none.

## Review of each scenario's clauses

A model that wrote none of the code compared every clause of the 18 scenarios with what the tests assert,
and then injected faults into `fenceline cluster` with its default timeouts. Each fix has a test that fails without it.

| Bug | Why no test saw it | Fix |
|---|---|---|
| Under 503 for half of all requests, the request rate did not fall. 16 mostly idle clients raised a replica's from 66 to 110 requests/s, and 48 busy ones kept the cluster's at 1,130 of 1,270. The back-off delays only retries, and the limit never fell below the configured one | The rate was checked only with every request refused, against a fixed bound | A server uses less of its quota while over 20% of its responses are 503, down to a tenth. The same loads give 11 and 350 requests/s, and recover in 2 to 4 s. Cold lookups beyond that get 40001 |
| A candidate that died during its start-up check left three objects in `probes/` for ever | No test killed a starting server and then listed the bucket | Each candidate lists `probes/` after its start, and deletes what it saw 12 s earlier. An immediate deletion could give another candidate's race two winners |
| With 700 ms added to every request, the cluster had no primary, and logged nothing | Stalls were either short or endless | A warning that names `--lease-period`. The timeout of a third of a period stays: it lets a renewal survive one stalled request |

Lowering the primary's limit after each 503 was rejected without a trial: followers report only whether they
saw one, so 1% of 503s would act like 50%, and no quota is sent during a takeover.

These faults, each tried once or a few times on the `s3` profile, found no defect:

| Fault | Result |
|---|---|
| A kill of the primary: idle, after 100,000 changes with the default retention, or with the store's limit exhausted | The next change after 2.5 to 3.0 s (18 trials). After 5.5 to 5.8 s on `slow-map`, whose upload takes 3 s |
| A kill under that overload and 503 for half of all requests | The next change after 3.7 s |
| Six kills in 15 s; four switchovers; a kill or freeze of every process | Only documented errors |
| The emulator killed for 3 or 200 s, frozen for 70 s, or answering only 503, 403 or corrupt bodies | No cached query on a running replica failed. Writes resumed within 1.5 s |
| A kill, freeze or switchover during a COPY of 1.5 million rows, CREATE INDEX or a summary build | Nothing partial; no orphan after collection |
| A dead and a frozen replica, and changes of 8,000 partitions | A median of 0.42 to 0.45 s a change, against 0.41 s |
| A full, read-only or deleted cache directory; a full log disk | Right answers |
| A full or missing spill directory | 53100 or 58030, which name the directory |
| A full disk under the emulator | It aborts with the cause, and loses nothing that it confirmed |
| No free descriptor in a server or the emulator | Open sessions continue, and new ones wait |

The long random run passed before these fixes (seeds 7100 to 7108, 1,355 faults) and after them (7200 to 7208).

A single stalled upload is not retried, so its transaction fails after 20 s and delays a switchover as long.

## Four known defects

| Defect | Fix | Rejected |
|---|---|---|
| A primary whose monotonic clock stopped served a stale default read after a takeover | The boot clock and the wall clock also bound the lease, on the holder only | The fastest of the three as the protocol's clock: a standby's wall clock jump would then start a takeover. Reading the log for every default read: two store requests each |
| A corrupt manifest in the garbage stopped all later collection, and made `fenceline verify` fail | It is deleted once its tree has failed for a retention period, at least 10 s. Its blocks become orphans | Giving up after a few reads: a short period of corrupt responses would leak blocks. Deleting by prefix: blocks of that transaction may be live in another manifest |
| A holder that could renew the lease but write no slot kept it for ever | It releases the lease once a slot write is three periods old | Abandoning the write: its outcome must stay open until the slot is read |
| The next change took 4.3 s after a freeze, and 2.6 s after a kill | See below | A shorter lease, which only moves the threshold |

A missing manifest was also suspected of stopping collection. Its test passes on the old server too.

The takeover itself was never slower after a freeze: a standby was the primary after 2.3–2.8 s, against
2.1–2.8 s after a kill. The client spent its 2 s `connect_timeout` on the frozen server, reached the
standby about 0.5 s too early, and spent another 2 s on the frozen server. A standby now holds a new
connection for up to 1 s while its takeover is imminent. That alone took the time to the next change from
4.22–4.35 s to 2.42–2.83 s (12 trials each). It costs read-only clients of a standby the same wait.

## Weaknesses in the tests

**Nearly all tests passed while the log stream was broken.** At first no peer connection completed its TLS
handshake, and replicas silently followed the log in the store. Only the test that counts reads from a
peer failed. Now each deployment waits until the primary lists all followers, and one test makes the
stream the only source of definitions.

**Planted defects.** Because so little failed, ten defects were planted in the server, one at a time.

| Defect | First version of the tests | Added |
|---|---|---|
| Commit without waiting for uploads | Detected by the slow map test, not by 20 random faults | Rejected uploads under load |
| The writer's own slot is taken as foreign | Detected | |
| The disk cache is not verified | Detected | |
| A primary ignores the expiry of its lease | Detected | |
| `latest` does not read the log | Detected | |
| Collection ignores running statements | Detected | |
| A foreign slot is taken as the writer's own | Missed by the frozen primary and random tests | A frozen primary whose held slot is a COMMIT, and is behind the checkpoint |
| Fence slots are deleted | Missed by the same tests | The same test |
| The base version is not checked at commit | Missed: every increment had RETURNING, which waits for its predecessor, and no upload ever failed for good | Increments without RETURNING, 403 on uploads, and a change that builds on a failed one |
| A reader applies a TAKEOVER from a truncated slot | Missed | Nothing. The slot changes no table, and the next read loads the checkpoint, so SQL showed no difference. The model covers this rule |

**One false alarm.** The checker reported a stale read after a DELETE of no rows. Such a statement commits
nothing, so `fenceline_commit_lsn()` still gave the position of the preceding barrier commit, which the
client recorded as the DELETE's. The client now counts barriers as its own commits.

**One run ended by SIGHUP.** A frozen server got that signal at the moment when the shell that had started
the run in the background exited. The same seed passed in the foreground.

**Clocks.** A server crashed at start-up under libfaketime 0.9.8. `clock_offset.cpp` replaces it: it
allocates nothing and calls the kernel directly. Making the monotonic clock jump every 20 ms prevented any
takeover, presumably because every request timed out, so the test makes one jump.

## Separate machines

SIGKILL keeps the page cache and closes sockets, so one machine cannot test the emulator's `fdatasync`, a
disk cache after a real power loss, or a peer that vanishes silently. `check_cluster.py` ran once, at commit
72a0cc5, on seven virtual machines. It found no violation.

The figures are from one run on seven virtual machines with 2 cores each: the emulator (`s3` profile), two
candidates, three replicas and the clients. The servers have disk caches, TLS, `--retention 2s` and
`--checkpoint-interval 8`. Faults are random for 260 s, and then overlap in a fixed schedule for 90 s.

| Fault | Count |
|---|---|
| Power loss, which drops unsynced writes and closes no connection | 36: 12 each of the emulator, candidates and replicas. Twice it hits all six machines at once |
| Freeze of a server or the emulator, for 3 to 14 s | 11 |
| Network partition, for 4 to 12 s | 18, of which 13 are one-way |
| Jump of a server's wall clock by an hour | 7 |

| Takeovers | Reads | Acknowledged changes | Failed changes | Unknown outcomes, applied / discarded | Increments | Violations |
|---|---|---|---|---|---|---|
| 20 | 10,523 | 1,494 | 22 | 2 / 12 | 1,162 | 0 |

No process exits on its own. After collection, `fenceline verify` finds no damaged object and no orphan.

| Difference from the local run | Consequence |
|---|---|
| A machine without power closes no connection | The clients use TCP keepalives. Otherwise one that awaits a reply would wait for ever |
| A restart resets the emulator's counters | Replica writes are sampled every 200 ms, so one just before a power loss could be missed. The emulator refuses them in any case |
| A partition could cut a client from a live server | Not injected. The clients' way of resolving an unknown outcome cannot order a statement that is still in the network |
| The random draw hit a replica's power only once, and its faults never overlap | A fixed schedule followed: all machines at once, servers that start before the store, and power loss during a freeze or partition |

`fenceline verify` listed 81 orphans a few seconds after the load, and none half a minute later. The
likely cause is the 5 s listing delay, which still shows objects that collection has deleted.

## Growth

The first measurement showed 693 objects after 1,000 changes and 2,001 after 10,000, which looked unbounded.
It had waited for the collection of data objects, but not for the truncation of the log. With both, there
are 109, 111 and, after 100,000 changes, 121 objects. Each restart of the candidate leaves one fence slot.

After 10,000 single-row inserts, a cold replica needs 20 requests for the whole table instead of 13.
Cached lookups are no slower.

## Review of tests that their authors changed after a failure

| Test | Change | Finding |
|---|---|---|
| Polling by 40 replicas | A higher bound for the cold start | Justified, but too weak. Tightened; see [simulator.md](simulator.md) |
| Random queries against PostgreSQL | Dropped queries whose constants fail in PostgreSQL's planner | Justified, but 9 of 600 queries were then not checked at all. Each must now give PostgreSQL's error, or PostgreSQL's result for the same query with subqueries in place of its leaves, which prevents constant folding. Eight give the error and one the rows |
| Admitted lookups | 1,075 became 1,060 when the longest wait went from 250 to 100 ms | As strict as before. The count is 100 requests/s × (10 s + 0.5 s of burst + the wait), and the tolerance is still 2. The property test's limit on the wait fell from 500 to 200 ms with it |
