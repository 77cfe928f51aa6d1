# Restores, copies and gaps

## The problem

Directed tests on release 1 showed that "the next slot is absent" was the only definition of the end of the log.

| Steps | Result |
|---|---|
| A key-by-key copy during 5 commits/s | It lacked acknowledged commits, and `verify` and `reincarnate` accepted it, 5 times of 5 |
| A restore while the primary is paused | The old primary was ahead of the new checkpoint, never loaded its snapshot, and took over |
| A restore while a replica runs | The replica answered from the discarded history, with `latest` too |
| One deleted slot | A candidate wrote its fence into the gap |
| A database under `a/probes` | The sweep of `a` deleted it. `parse_slot_index` also accepted `log/1` and `log/<slot>.bak` |

## Evidence that the log is longer

| Option | Outcome |
|---|---|
| A head pointer, written with each commit | Exact, but a third sequential write per commit. Rejected |
| List `log/` | Misses a lost tail, and slots within the listing delay. Kept for gaps, at start-up only: a listing can take seconds |
| Read the next 4 slots by key | Finds a short gap without a listing, in one round trip. Kept, at start-up and takeover |
| `next_slot` in the lease | No extra request. Lags by one renewal, 500 ms. Kept |
| An upper bound in the lease, or unlogged uploads as evidence | A crashed primary leaves the same bucket. Rejected |

The lease alone leaves a hole. A copy that reads a fresh checkpoint and the lease at once, and the slots after the
next truncation, has a lease that requires no slot: about 250 ms of every 6.4 s at 5 commits/s. Everything that
such a copy read could also be left by a crash, so no check can refuse it. It can only be prevented: slots and
snapshots now stay for the retention period. The delay is capped at 10 minutes, because a truncation lists them
all. A lagging reader used to meet a deleted slot and load the snapshot; it now reads `checkpoint` every 32 slots.

What remains undetectable is a commit after the last copied renewal whose slots the copying tool's listing omitted,
or that it reached only after the delay.

## Stopping old servers

Comparing incarnations in `lease` and `checkpoint` stops a server at its next read, but not a request that it sent
or decided on before a pause. Such a slot would land in the new history's future, and block it. Such an upload could
overwrite a reused object ID. So a new incarnation skips ahead in slots and epochs.

| Skip | Outcome |
|---|---|
| A constant | Two restores of one backup arrive at the same numbers |
| Random | Half of the time the older incarnation is ahead, and its stray slot looks like a gap |
| The wall clock: a slot per microsecond, an epoch per second | Chosen. With a wrong clock, the incarnation checks still apply |

Before `reincarnate` runs, the incarnation is the same. A lease that moves back stops a candidate, and a reader
checks that the slot before the end is the one that it applied. That read is concurrent with the read of `checkpoint`,
and is the fourth of a poll, so the poll interval grew from 20 to 27 ms per server.

A deletion cannot be fenced. Each one now needs a valid lease when it is requested, which leaves those in flight.

A stopped server exits instead of reloading, because its sessions, caches and peer secret all belong to the old
history. systemd must not restart it: a candidate would take an emptied bucket for a new database.

## A late write of the lease

On MinIO under heavy load, a primary stopped with "`lease` moved back from renewal_count=41 to 40". Its write of 40 had timed out, and
the write of 41 had then succeeded from 39. The server has one lease request in flight at a time, so the store must have applied 40
after 41, without checking its precondition again. The emulator's `non_atomic_preconditions` fault reproduces the message.

A correct store never held that write, so it is no evidence of a restore. The holder now remembers its failed writes and continues.
A server that has released the lease, and a standby that saw the successor, still stop.
The start-up check cannot find this defect of a store, because none of its writes time out. A slot write that is
applied late in the same way could replace a successor's slot; that has not been seen, and nothing prevents it.
