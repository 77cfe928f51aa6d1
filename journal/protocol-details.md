# The protocol's timers and rare cases

[The protocol](../docs/internals/protocol.md) states the rules on which the promises rest. This file records the timers and the rare cases, as of commit `1a8d3a3`.
[The log protocol](log-protocol.md), [bounded staleness](bounded-staleness.md) and [restores](restores-and-copies.md) have the reasons.

## Acknowledgment

The client is acknowledged once `lease` records a `next_slot` beyond its `COMMIT`, so that a
[copy](../docs/internals/protocol.md#restores-copies-and-gaps) without that slot is refused. The primary renews at once, and concurrent commits
share a renewal. Later slots and the stream do not wait for it. A former primary acknowledges when it reads such a
lease of its successor, and has replayed that successor's fence after its own slot. Otherwise the client gets 08007.

## What a writer's reply awaits

| Reply | Awaits the predecessors of | And then |
|---|---|---|
| Rows of exclusive tables, a row count in a block, or an error other than a lock timeout | The open tables | For a duplicate key: `lease` records each unknown outcome |
| Rows of any other table, or of a system view | All locked tables, also those closed by `ROLLBACK TO` | |
| Any other success of a write, which only its commit makes definite: a plain `INSERT`, `COPY`, DDL, or a row count outside a block | None | |
| The success of `LOCK TABLE` or `FOR UPDATE` | The open tables | No takeover has happened |
| A commit with changes | None, since the log orders it. The open tables if one is unchanged. All locked tables if a successful statement's was closed | |
| A commit without changes | The same | `lease` records what it has seen, and no takeover has happened |

## The stream

| Message | Sent | To |
|---|---|---|
| A slot below 16 KiB | Once it is durable | All |
| A larger slot, compressed | When its write starts. Once it is durable, its checksum follows as the confirmation | All |
| The new version of a partitioned table, or a map page | When the write of its INTENT starts | Its holders: the standbys, and its first three owners in the pool |
| Its delta from the one that it replaces, if at most 4 KiB | The same | All |
| Other versions, and small pages and manifests | The same | All |
| [Announcements](cache-thresholds.md#new-data) of uploads | Within 25 ms, and before the next slot | Replicas |

## Lease and takeover

After a contested slot, the primary writes a checkpoint. Until then it appends nothing, and `lease` does not record the
slot, so no client learns its outcome. Afterwards no server needs that slot's key. A primary releases the lease if that checkpoint
takes three lease periods (at least 5 s) plus 1 s for each MB of its snapshot.

| Step | Rule |
|---|---|
| Renewal | The primary swaps `lease` four times per `--lease-period` (2 s). It is the primary until 90% of a period after it sent the last successful swap, on whichever of its three clocks is first. Each commit and each fence causes a renewal at once |
| Acquisition | A standby that sees `lease` unchanged for one period, or released, swaps it with the next epoch. Each read and each wait between reads counts for at most a tenth of the period, so a jump of its clock ends no valid lease. A server that is stopping acquires nothing |
| Lost lease | A `lease` that is absent, or gives the same undecodable bytes three times, is replaced after one period, if `identity` and the log are intact |
| Fence | It reads the log to its end, and creates the next slot as `TAKEOVER`. It gives up if the log's epoch is not below its own, or if it cannot read the log for 5 s |
| Stuck slot | A holder whose slot write has no outcome after three periods (at least 5 s) releases the lease. The write continues, and lands or meets the successor's fence |
| Unconfirmed renewals | So does a holder whose renewals take effect for that long without a successful reply |
| Switchover | The primary finishes its pending commits and releases the lease |

Replicas keep answering meanwhile. After 500 ms without a heartbeat, a server reads `lease` to find
the primary, and follows the log in the store. The intervals grow with the number of servers, so that
together they send at most 650 requests/s. A new primary's first answer to a probe makes a server read
`lease` at once. A server that has never had a heartbeat does not know that
number, and slows down with each poll instead. A starting server reads the log to its end before it
accepts a query.

A read of the log ends at a missing slot. A server that reads more slowly than the primary writes never meets
one, so a long read also probes slots at doubling distances ahead. If such a slot is missing and not truncated,
the read ends when it gets there. A read that the stream overtakes probes just ahead of the stream, and takes three
or four round trips at a constant commit rate. A slot's transfer outlasts its timeout while it makes progress.

Requests for the log and the lease have their own thread and connections. A server runs at most 2,048 uploads at
once, of which at most 320 began in the last 500 ms. It delays them by 200 ms when the store throttles a request
for the log.

## Staleness

Every server probes each other candidate every 250 ms, or eight times per `--max-staleness` if
that is more often. The answer repeats the probe's send time, so a delayed answer confirms only that earlier
time. Heartbeats confirm nothing.

The last rule keeps cached reads available in a store outage. A candidate has no store if it holds no lease
and its last read of the log failed or has taken 500 ms. It then also sends the slots that the asking server
lacks, from its last 256 slots or 4 MiB.

A server knows the candidates that the lease, the primary's answers and the answers of candidates without a
store have named, and each candidate that has probed it or asked it for the stream. Each of these names a process at a peer
address. A server forgets the address once every process that it knows there has stopped, and the primary has omitted it for 5 s.

A process has stopped if it has announced that, or another process has since answered at its address. After `SIGTERM`, a
candidate announces its stop for 600 ms in its answers and its stream, and a primary also in the lease that it releases.
The primary relays each stop for 10 minutes, unless it knows a running process at that address.

Staleness runs on the boot clock or the wall clock, whichever advances more, so a suspension counts. After a
forward jump, statements wait up to 1 s for the next confirmation.

## Checkpoints

The primary writes a snapshot of the log state after its takeover, and then after every
`--checkpoint-interval` (64) slots; at most one per half lease period, and 1 MB/s. A second thread
encodes it, so that its size cannot delay the lease. The primary advances
`checkpoint` by compare-and-swap. It deletes older snapshots and slots only after the retention period, or
10 minutes if that is shorter, so that a copy in progress can still read them. It also waits for a renewal of the
lease, so no slot from the lease's `next_slot` on is ever deleted. The primary reads `checkpoint`
twice in each lease period. It replaces a damaged one, once it has read that neither of the next two slots is a
successor's fence. It also reads the current snapshot before a truncation, and every five lease periods plus 10 s
per MB, and writes a checkpoint if that is missing or damaged.

While `checkpoint` is damaged, a candidate starts and takes over from the newest listed snapshot. If it must decide
whether a later slot was truncated, and `lease` does not rule that out, it first waits for the listing delay.
Replicas cannot list, and wait for the repair.

## Collection

A sweep deletes only keys of exactly the database's own formats, so other files and nested databases are safe.
The store's replies to listings and deletions have no checksum, so a key in them counts only if it has the
requested prefix, or was requested.
Only a restore of the bucket makes garbage live again, so a deletion needs a valid lease but no fence. A takeover restarts the
retention period.

Collection proceeds in log order. If the store refuses to read or delete an object, the primary logs `cannot delete
garbage`, and its `COLLECTED` record moves the failed part to the end of the queue. That part is retried at doubling
intervals of up to the retention period, also after a takeover. `fenceline_garbage_failures_total` counts the failures, and
`fenceline_garbage_backlog_batches` and `fenceline_garbage_backlog_bytes` give the size of the queue.

A dropped table is one entry. If its deletion takes over 2 s, that continues while the entry moves to the end of the queue.

A manifest that reads as corrupt for a further retention period (at least 10 s) is deleted. The blocks of a corrupt or
missing manifest stay in the bucket, and `fenceline verify` lists them as orphans.

## History

Only a restore gives an object a second reference. Its source and target form a *sharing group* once the source's position is released,
and each exchange with a member extends the group. For a commit of a member, the keeper first marks what the group references at the
new released position, and after each later restore and purge. That reads the manifests of those tables, and no block. A group ends
when its marking reaches no object twice. Other commits need no marking.

A released exchange, detach or restore joins its tables in a *transfer group*, which a table leaves when its drop is released. A purge
searches that group for merged index segments with a source that their table no longer has. Without a history, it searches all tables.

If a segment, or an object that the marking needs, stays missing or corrupt for the retention period, the objects in doubt remain as
orphans. `fenceline verify` checks every readable version. `reincarnate` treats a damaged one as a loss, and if that is accepted, moves
the horizon past it.

`models/history.pml` checks these rules, and fails without each of 12 of them. The [simulator of
transactions](../docs/internals/architecture.md#transactions) races the real keeper with restores, exchanges, purges and takeovers. It requires that no readable
version references garbage, that none expires early, and that the bucket ends with exactly the current objects.

## Restores and copies

| Evidence | Checked |
|---|---|
| `lease`, `checkpoint` or a snapshot names another incarnation | On each read. A slot write that outlasts the lease reads `checkpoint` and the previous slot before it acknowledges |
| `lease` or `checkpoint` has moved back | By a candidate, and by the primary. For the holder, its own renewal that timed out and was applied late is no evidence. A standby therefore stops at an older lease of the same epoch only if that expires |
| The last slot that the server applied is gone or differs, and was not truncated | On each read of the end of the log |
| The log ends before the `next_slot` that each lease renewal records, or before a streamed slot | The same |
| `checkpoint` has a later epoch whose fence is not among the applied slots, or does not follow a slot write that outlasted the lease | On each read of the end of the log, and after that write |
| The snapshot that `checkpoint` names is missing | When it is loaded. While another server has written `lease` within two periods, the server waits for that primary to replace the snapshot instead |
| One of the four slots after the end exists | At start-up, and before a fence |
| `lease` is missing although the log is not empty | At start-up. A running candidate replaces it, and then reads `identity` at each renewal |
| A later slot or snapshot is listed, or an upload without any slot | At a candidate's start-up, before it touches the lease |

`verify` and `reincarnate` make a candidate's start-up checks. They repeat them after the listing delay, unless
`lease` was released at the end of the log or a primary renews it. They also find missing objects, whereas `serve`
checks only the log: a statement that needs a missing object fails. A candidate creates `identity` only if no other
key of a database exists.

The `lease` of a copy names the primary of the original, so a server compares the holder's store with its own.

| The holder's store | The server |
|---|---|
| Has the same endpoint, bucket and prefix | Follows it |
| Has another bucket or prefix, or is not recorded | Never follows it, and reads the log from its own store |
| Has another endpoint | Follows it once `lease` has changed twice in its own store, until `lease` expires there. It applies streamed slots only after it has read the last of them from its own store, with at most 500 requests/s among all servers |

Only in the first case does an answer to a probe supply slots, or a lease holder's position. Otherwise the server
confirms its position by reading the log.

A candidate cannot tell a copy from an alias while `lease` is unchanged. On an alias it must probe the holder before it
commits, so that the other servers await it; on a copy it must not. It therefore takes over from a holder with another
location only in these cases. Otherwise it stays a standby, and logs `not taking over`.

| Case | Example |
|---|---|
| It has held `lease` or seen it change, or has `--store-relation=same` | A standby with another endpoint |
| The holder recorded its stop, had this candidate's peer address, or was of an earlier release | A stopped cluster gets a new endpoint |
| `reincarnate` wrote the lease, or the candidate has `--store-relation=copy` | A copy of a running or crashed database |

A slot that a restore discarded can still arrive on the stream during a read of the log. The read therefore compares
the first such slot with the store before it succeeds. A `latest` statement whose snapshot is past the position of
that read reads the log again.

A copy that is accepted has every commit that was acknowledged before its `lease` was read, whatever its listings
omitted. A retry that fails with 23505, or commits without a change, also waits until `lease` records the commits
that it depends on.

## Simulators

### Protocol

| Part | Faults |
|---|---|
| Store | Errors, stalls, outages, corrupt or short reads, lost replies, 412 from one's own write, late writes and deletions, partial deletions, delayed listings, a damaged `checkpoint`; in one scenario, a deleted or damaged `lease`; in another, slot writes that land long after the check of their condition |
| Network | Lost and reordered messages, one-way isolation, loss of the store, the slots or slot writes by one server |
| Server | A crash or a pause at any request or reply, a lost cache, a switchover, slow uploads |
| Clock | Drift of 4%, forward jumps, a stop during a pause |

The workload creates and drops tables and changes and exchanges partitions, in transactions that span
tables and build on pending ones. The checker replays the log by itself, and compares every slot that a
server applies, every deletion, every commit outcome, every write of `lease`, every object that a query reads, and each server's
staleness. After the faults
stop, commits must resume, all servers must catch up, and the bucket must hold exactly the reachable
objects, the fences and the current checkpoint with its slots.

`ctest` runs 5,000 seeds, a test per fault scenario, a crash of the primary at each of its steps, and 19
planted defects that the checker must detect. Four scenarios follow a script instead of the random
workload: a recreated table or partition, a replica that pauses after each record of one change, a
cold read after an exchange and collection, and a TAKEOVER that lands in a truncated slot.

### Pooled cache

| Part | Faults |
|---|---|
| Store | 500, 503, stalls, corrupt reads, loss of the store by one server |
| Network | Delays, resets, one-way partitions, corrupt replies |
| Server | A crash with or without closed connections, a freeze, a join, a wrong member list |

| Check | Requirement |
|---|---|
| Bytes | A read returns its extent, or 40001 |
| Termination | Every read ends within its timeouts. While the store is healthy a lookup ends within 2 s, which excludes a cycle and a wait for a silent owner |
| Quota | In an overload, no replica sends more requests in a second than its quota and burst allow |
| Convergence | After the faults, a block that all replicas read costs one request, and every replica owns some |
| Overload | The cluster then uses between 70% and 100% of the request limit |

Every fourth seed then runs a second simulation, with the production planner, handover, plan channel and staged
inventory, and a modelled filler and disk. It has four faults in sequence:

| Fault | Requirement, besides the right bytes and convergence to two copies in different zones |
|---|---|
| A zone is killed, frozen or cut off, with or without the primary | No refusal; no miss of resident data, and no lookup of it above 75 ms |
| Replicas join, drain or restart, and any server dies during the copies | The same; a restart moves nothing |
| One replica has a slow disk, a slow or lossy network, or no store | The same; no miss above 1 s; a slow one loses most requests within a second, and regains them |
| Plans and announcements are lost, stale, corrupt or wrong, or their transaction aborts | |

Seeds 1 to 2,000 pass. `ctest` runs 100 seeds, and nine planted defects that the checks must detect. The disk tier, eviction, TLS
and a follower's handling of the stream are not simulated.

### Seeded tests of single components

| Production code | Input | Requirement |
|---|---|---|
| The start-up check of the store, in virtual time | Random latencies and lost replies; a store that ignores `If-None-Match` or `If-Match`, or checks it non-atomically | It never refuses a correct store, and never accepts one that ignores a precondition. Without lost replies, it refuses exactly when a write violated its precondition |
| The disk cache, on real files | Corrupt, truncated, deleted, stale and foreign files; short and failed writes; restarts | No read returns wrong bytes, and the cache fills again |
| Both ends of the peer and stream protocols | Random requests, replies, slots, objects, reports and heartbeats | The receiver gets what was sent |

The start-up check detects a non-atomic precondition only if two of its writes overlap, so passing it does
not prove that a store is atomic. It races until a store whose check and write are 1 ms apart would pass
less than 1 start in 1,000. On a store that throttles, or needs over about 150 ms for a write, it stops
after 384 rounds or 5 s and logs a warning. [A refusal stands](../docs/deployment.md#choose-a-store)
until an operator clears it.

## The model of the log

| Epochs | Slots | A write that lands after its timeout | States |
|---|---|---|---|
| 3 | 5 | No | 16,042,535 |
| 2 | 6 | Yes | 11,074,420 |
| 3 | 3 | Yes | 2,228,799 |
| 2, with `lease` in place of a damaged `checkpoint` | 5 | Yes | 3,843,417 |

It then removes each of these rules, and requires a counterexample.

| Rule (`-DWITHOUT_…`) | Counterexample without it |
|---|---|
| `CONDITIONAL_CREATE` | A slot is overwritten |
| `UPLOAD_BEFORE_COMMIT` | A commit references an absent object |
| `READ_BACK`, `RETRY_AFTER_ABSENCE` | A commit that is in the log is reported as failed |
| `RETRY_AFTER_FAILED_READ` | A reader takes an error as the end of the log |
| `DURABILITY_BEFORE_STREAM` | A follower applies a slot that is not in the log |
| `OUTCOME_BEFORE_COLLECTION` | An upload is collected after a timeout, and its commit then lands |
| `COMMIT_BEFORE_COLLECTION` | A fenced primary deletes the object that its failed commit would have replaced |
| `EPOCH_CHECK` | An earlier epoch leads, and a later one collects its uploads |
| `TAKEOVER_BEFORE_COLLECTION` | An upload is collected, and then committed |
| `PERMANENT_FENCES` | A fenced primary misses its fence |
| `CHECKPOINT_BEFORE_DELETION`, `MONOTONIC_CHECKPOINT`, `CHECK_AFTER_MISSING_SLOT` | A reader takes a deleted slot as the end of the log |
| `RENEWAL_BEFORE_DELETION` | The same, while `checkpoint` is damaged |
| `CHECK_AFTER_PROBE` | A long read ends at a truncated slot |
| `FENCE_CHECK_BEFORE_REPAIR` | A fenced primary moves a damaged `checkpoint` back |
| `CHECK_AFTER_READ_TAKEOVER` | A reader applies a `TAKEOVER` that is not in the log |
| `CHECK_AFTER_OWN_TAKEOVER` | A candidate leads a fork of the log |
| `CHECK_AFTER_FOREIGN_SLOT` | A commit that is in the log is reported as failed |
