# R95: `reincarnate` gave up commits that a newer snapshot contained

- State: fixed
- Test: `tests/faults/test_restores.py::test_later_snapshot_replaces_a_lost_slot_only_if_intact`
- Change: If a copy lacks a slot, `reincarnate` offers to continue from a later snapshot instead of giving up the later commits.

**Found by** a model-run test of the operator's tools.

**Symptom.** A copy had an old `checkpoint`, a later snapshot, and lacked one slot between them. The offered
`--accept-loss-at-lsn` lost every commit from that slot on.

**Cause.** `reincarnate` searched for a snapshot only if `checkpoint` or its own snapshot was unusable.

**Fix.** If the log is incomplete, it waits for the listing delay, and takes the newest later snapshot whose tables are
all intact, or else the end of the log. The operator must still accept the result. A model-run test broke the first
version, which neither waited nor checked the tables: it dropped a table of a copy that had listed `snapshots/` last.
The wait also lets it find the uploads of discarded epochs, which otherwise stayed as orphans.

**Cost.** With an incomplete log, `reincarnate` takes at least 10 s, and checks the objects once for each later snapshot
that it tries. A snapshot that a restore in place has failed to delete is offered too; the refusal names it.
