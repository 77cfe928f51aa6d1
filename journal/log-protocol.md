# The log protocol and its crash cases

## Problem

A change is logged before its upload ends, replicas are 50 ms behind, and the upload can take 3 s or
never finish. A replica that replays the record has three choices, and each breaks a promise: wait for
the object, fail the query, or keep the old definition past the change's position. The only durable
state is the bucket, so the log and the fence must live there too.

## Options

None of the rejected options was built; they were rejected on the reasoning given.

| Option | Why not |
|---|---|
| One record before the upload; replicas wait or refuse | A 3 s upload is a 3 s outage of the table, and a crash leaves a record that names nothing |
| One record after the upload | Correct, and one slot write cheaper. But a change in progress is invisible to replicas and operators |
| One mutable root object, swapped for each commit | A replica that misses a swap cannot learn what changed, and each commit rewrites a catalog of 9,000 tables |
| Fencing by the lease alone | A pause between checking the lease and the PUT defeats it |
| A consensus group beside the bucket | A second durable system to operate |
| **`INTENT` and `COMMIT` in conditionally created slots** | Chosen. It costs two slot writes per commit, the first of which overlaps the uploads |

## Crash cases

| The primary stops | In the store | Result |
|---|---|---|
| Before `INTENT` is durable | Some uploads | Old version. The successor lists the epoch from its lowest open transaction, and deletes them |
| After `INTENT`, during uploads | An intent, some uploads | Old version. `TAKEOVER` ends the intent |
| With `COMMIT` in flight | That slot, or the successor's `TAKEOVER`: exactly one of them | Entirely new or entirely old. The client has no answer, or 08007 |
| After `COMMIT` is durable, before the stream or the acknowledgment | The commit | New version. Followers and the successor read it by key |
| Between a snapshot and the swap of `checkpoint` | An unused snapshot | Deleted after the next checkpoint |
| During truncation or collection | Part of the deletions | Repeated. Children go before their parent, so nothing becomes unreachable |
| After deleting, before `COLLECTED` | Nothing left to delete | Repeated without effect |

| A candidate stops | Result |
|---|---|
| After swapping the lease | Its epoch is skipped; the lease expires again |
| With `TAKEOVER` in flight | It lands in its slot, and the next candidate appends its own; or it finds the slot taken; or it lands in a truncated slot, which the checkpoint shows |

## Why a primary need not read the checkpoint after each write

Deleting slots defeats fencing by conditional creation: a stalled writer finds its slot free again. One
cure is to read the truncation boundary after every write, which adds a GET to each slot. We keep the
`TAKEOVER` slots instead. If a primary's slot N - 1 is in the log, then slot N is either its own or a
`TAKEOVER`, which is never deleted. So finding its own bytes is proof. The argument has no base case for
a candidate, which has written no slot yet, so only takeovers pay for the extra read.

## What the model taught

- Each of 17 rules has a counterexample when it is removed; [the protocol's details](protocol-details.md#the-model-of-the-log) list them.
- The model needs neither the checksum chain nor the epoch in `checkpoint`. The chain detects a damaged or
  mixed bucket, and the epoch stops a fenced primary's checkpoints early, but safety does not rest on them.
- The first model tracked each object, a late write per candidate and each step of every reader. It passed
  5 million states with only 3 slots, and did not finish. Tracking one upload per epoch, and checking a
  reader's step in a process of its own, still passed 10 million with 4 slots. What made it tractable was
  clearing dead variables and splitting the bounds: three epochs without late writes (5 slots, 11 million
  states), and two epochs with them (6 slots, 8 million).
