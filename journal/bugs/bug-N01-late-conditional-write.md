# N01: A store that applies both a write of `lease` and a log slot late in one takeover can lose an acknowledged commit

- State: partly fixed
- Test: `tests/faults/test_commit_replacement.py`, `tests/unit/simulator/replaced_slot_test.cpp`
- Priority: 1
- Workaround: Use a store with atomic conditional writes, and do not overload MinIO.

**Found by** a model-run stress test.

**Symptom.** The client got `INSERT 0 1`, and the new primary lacked the row. `verify` could pass.

**Cause.** The old primary's COMMIT and the successor's fence both succeeded in one slot. The old primary acknowledged
once any lease had a later `next_slot`, which the fence in the same slot satisfies.

The same store defect has four more effects, which a check of the fence by the former primary does not close:

| Late write | Effect |
|---|---|
| The COMMIT replaces the fence after the successor has acknowledged commits, and the successor dies before its checkpoint | Those commits follow a slot that no longer exists |
| A fence that timed out replaces the COMMIT, after a second fence has followed that COMMIT | The same, for a commit whose fence check had passed |
| A COMMIT that timed out replaces the fence after its read-back gave 40001, and the successor dies | A commit that was reported as failed appears |
| A renewal replaces the successor's lease, and the COMMIT replaces its fence | The old primary acknowledges with its own lease |

**Options.**

| Option | Result |
|---|---|
| Read the successor's fence before the acknowledgment | Closes only the reported case |
| The successor rewrites a replaced fence | Not built: it needs a living successor |
| `lease` carries the fences since the last checkpoint, and readers prefer them | Not built: it adds no latency, but the second row needs the COMMIT slot there too, of any size |
| A contested slot counts only once a checkpoint is past it | Chosen: one rule for all rows, and no reader changes |

**Fix.** `lease` records only final slots, and the pipeline appends only after one. A waiter learns the epoch of its
slot from a log state that includes the recording lease's history, which decides both success and 40001. A server
whose next snapshot lacks its last slot exits; the simulator first hit an assertion there, as the LSN moved back.

**Simulation.** 30% of the slot writes land up to 4.5 s after their check, beside the usual random faults. Every 50 ms,
the checker replays the bucket as a new server would, and compares each reported outcome.

| Late writes | Seeds | Result |
|---|---|---|
| Slots | 1,000 | 440 replaced slots, 16,293 commits, no wrong outcome. 3 logs needed `reincarnate` |
| Also 5% of the lease's writes; a slot is contested if the lease expired during its write | About 350 | 6 losses |
| The same; it is contested if the lease expired since the previous slot | Up to 2,000 | 2 losses; 6 runs of 100 seeds ended early, when two primaries used one epoch |

The first rule was a wrong guess: a holder whose late renewal has erased the successor's lease resumes, and the
successor's fence lands in its *next* slot.

**What remains.** If the store replaces both `lease` and a slot in one takeover, every trace of the successor can be
gone or still in flight when the old primary reads. The simulator and `models/replacement.pml` have
that fault as an expected failure. [F701](bug-F701-late-checkpoint-revives-commit.md) adds late writes of `checkpoint`.

**A fix for that exists, but is not merged.** It was a wrong guess that agreement needs a fixed set of candidates. With
[epoch markers](../epoch-markers.md), a successor creates an object that no late write can remove, and a primary reads it after each slot.
A splitter elects at most one holder of an epoch, and the slot after a contested fence names its snapshot. That holds in Spin and in the simulator,
unless writes of both `lease` and `checkpoint` are late by the retention period. It costs two GETs for each commit, and 0.2 s for each takeover.

**Cost.** After a takeover from an expired lease, the first slot waits for two writes and a read. A switchover does not
wait. A primary that cannot write snapshots commits nothing after such a takeover.

Median seconds from a fault to the next change, in three alternating runs of 4 trials on an idle machine with a small catalog:

| Fault | `725f8a0` | `61d438b` |
|---|---|---|
| Kill | 2.73, 2.59, 2.86; at most 2.99 | 3.11, 2.86, 2.88; at most 3.26 |
| Freeze | 2.63, 2.81, 2.68; at most 2.89 | 2.81, 2.92, 2.86; at most 3.16 |
