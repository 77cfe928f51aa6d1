# Epoch markers

**Result.** The design below closes [N01](bugs/bug-N01-late-conditional-write.md) in Spin and in the protocol simulator, without a further round of writes or a new storage format.
The servers do not have it. [A patch](../experiments/epoch_markers/implementation.patch) against `3bf61061` implements it, but misses the takeover's limit of 4 s and has had no test on real processes.

## The problem

A store can check a write's condition, and apply the write later without a second check. The protocol survives that for slots and `checkpoint`, because `lease` decides. If `lease` is
affected too, a former primary erases every trace of its successor. The bug's file concluded that no read can detect this. That was wrong: a late write replaces an object, but never makes one *absent*.

## The design

A *marker* is the object `epochs/<epoch>`. Only its existence matters, and nothing deletes it. To *check* is to read the marker of the next epoch, and to end the term if it exists.

| Step | Rule | Counterexample without it |
|---|---|---|
| 1 | After its acquisition of `lease`, a candidate creates the markers after its log's epoch and before its own. A 412 suffices | `MARKERS_OF_SKIPPED_EPOCHS`: a candidate crashes before its marker, and the old primary misses the next one |
| 2 | It creates its own with `If-None-Match: *`. After a 412 it writes `lease` with the next epoch | `MARKER_CONDITION`: two holders of one epoch |
| 3 | It reads `lease` back, without a renewal in between. It is elected only if that shows its last write | `LEASE_READ_BACK`: the same |
| 4 | That write counts only if none of its attempts is unanswered | `SINGLE_ATTEMPT`: a duplicate restores it after the other candidate's read-back |
| 5 | It sends its fence only once it is elected. It may read the log meanwhile | `MARKERS_BEFORE_FENCE` |
| 6 | It checks after it has read the last slot, and before its fence | `CHECK_BEFORE_FENCE`: [G601](bugs/bug-G601-stalled-candidate-replaces-slot.md), with a lease that only seems valid |
| 7 | After its fence it checks, and reads `checkpoint` as today | `CHECK_AFTER_FENCE`: its seal replaces a later seal. `TRUNCATION_CHECK_AFTER_FENCE` |
| 8 | The fence is final at once only if the lease of *exactly* the previous epoch had no holder, or has `is_log_final` | `ADJACENT_RELEASE`: a late release hides an epoch |
| 9 | Otherwise it writes a snapshot, and then a *seal*: the next slot, with that snapshot's checksum and any records. Until the seal is final, `lease` records neither, and nothing is deleted | `SEAL_BEFORE_OUTCOME`: a commit that got 40001 appears |
| 10 | After each slot it checks. Only then is the slot final, and only then does it renew for it or send the next | `CHECK_BEFORE_OUTCOME`: N01. `CHECK_BEFORE_NEXT_SLOT`: the next slot replaces the seal |
| 11 | At a slot that does not continue its log, a reader reads on to the next seal, and loads its snapshot | `SEAL_SEARCH`: two replaced slots hide the seal |

Steps 2 to 4 are Lamport's splitter. `lease` is its register, and one conditional write both tests and sets its flag, even on such a store. A holder has at most one slot in flight beyond its last check, so
every late write lands at or before a successor's fence, and none reaches a final seal. The log has no gaps, so a reader arrives at that seal from any pointer. `lease` and `checkpoint` become hints.
The checks replace the clock in the decision whether a slot is contested, so a primary whose lease had expired needs no checkpoint.

**The assumption** (`BOUNDED_DELAY`). `lease` and `checkpoint` do not both move back behind a truncation, which needs both writes to be late by `--retention` or 10 minutes. A starting server then lacks
its snapshot, and refuses the log. A candidate that has lagged for as long can continue an earlier log.

**What stays.** A replica can answer with a commit that is then discarded, until it exits. Two servers can answer reads as the primary. Two interrupted takeovers can fork the log after its last final slot.

| Part | Effect |
|---|---|
| Replicas without a stream | They read no marker, and send no further request before a fork. One that has applied a discarded slot exits, as today |
| A starting server | It can apply a discarded commit before the seal, and its LSN must not move back. So it tells its observer nothing until the end of the log, and then resets it |
| Backups | They read only what `lease` records, which is final, and copy no marker. A pass while `lease` is behind the backup is untested |
| Restores and copies | A missing marker is harmless, since no write is in flight. A leftover one costs an epoch. `reincarnate` needs no change |
| Truncation | It deletes seals and their snapshots as usual, and keeps one marker for each epoch |
| Releases 1 to 4 | Their buckets have no markers, and step 1 starts at the log's epoch. Their programs ignore markers and the seal's field, but their primaries check nothing, so none may run. This is read from the code, and untested |

## Options

| Option | Result |
|---|---|
| A marker alone | Stops the old primary, but not two holders of one epoch, nor late writes of both pointers and the fence |
| A splitter with its own two keys | Two more rounds. It is equally unsafe with a duplicate write |
| The epoch in each slot's key | Not built. It removes contested slots, but changes every reader and the format: an estimated 1,500 lines |
| The fence's pointer in a key of its epoch, instead of a seal | Not built. Each read of the log's end would have to look for it |
| The check beside the renewal | Not built. It saves 30 ms, but `lease` then records slots that are not final, which backups and former primaries trust |
| The check beside the next slot, and a seal two slots after the fence | Not modelled. It would save the other 30 ms, and keep the rate of slots |

A wrong guess: that the markers must precede the read of the log. The model held without that rule, because the fence's own condition notices a newer slot. With truncation it then failed until it had step 7's read of `checkpoint`.

## Evidence

`make model` checks `models/election.pml` and `models/epochs.pml`, and requires the 14 counterexamples, in 28 CPU seconds. Two larger runs hold too: 3 epochs and 6 slots with truncation (20 million states), and
4 epochs and 4 slots (16 million). An earlier version with 4 epochs and 5 slots did not finish in 2 minutes.

The simulator ran the implementation. It applied 30% of the slots, 10% of the writes of `lease`, 50% of `checkpoint` and 30% of the markers up to 4.5 s late. A third of the seeds also duplicate such writes.

| Variant | Seeds | Failed |
|---|---|---|
| The design, with a retention of twice the longest delay | 5,000 | 0, in 96,693 commits, with 1,588 slots, 8,966 leases and 1,923 markers replaced. 17 logs needed `reincarnate` |
| No check finds a marker | 1,000 | 13, with a wrong outcome |
| Markers are written unconditionally | 1,000 | 29, such as two holders of one epoch |
| A retention of at most 0.6 s, which breaks the assumption | 1,000 | 2: both pointers name a deleted snapshot |

The simulator's 5,000 usual seeds pass too, with their restores and copies. In 100 seeds with the late writes above, every position that `fetch_log` gave to a backup stayed in the log that `verify` reads.

## Cost

| | Today | With markers |
|---|---|---|
| A commit | 3 rounds of PUTs | Also 2 GETs in sequence. Computed from the `s3` profile's medians: 300 ms become 360 ms, and a busy primary writes 23% fewer slots |
| A takeover | | 1 PUT and 4 GETs more, mostly beside other requests. The seal takes the place of a renewal |
| From a crash to the next commit, with 100 ms for each request; 300 simulated takeovers | Median 3.36 s, p90 3.69 s, 1 above 4 s | 3.56 s, 3.96 s, 22 above 4 s |
| A slow store | | The first renewal follows three requests instead of one |
| Lines in `src` | | 371 added, 129 deleted |

## Before it can be merged

1. `Scenario.StandbyCommitsWithinFourSecondsOfCrash` fails in 2 of its 30 seeds. Two rounds must go. The snapshot can upload beside the fence's checks, and the seal beside the snapshot, if a reader skips a seal without one.
   The model has no seal without a snapshot yet.
2. Run the cluster and fault tests, and the transaction and pool simulators. Expect changes where a test counts slots, requests or keys, or waits for the checkpoint after an expired lease.
3. Test `WriteCondition::requires_single_attempt` against the emulator, and add a fault test with a late `lease`.
4. Measure the rate of commits. If the two GETs cost too much, model the last option above.
5. Replace the contested slots of `models/replacement.pml` and of `protocol-details.md`.
