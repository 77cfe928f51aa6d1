# R95: `reincarnate` gave up commits that a newer snapshot contained

- State: fixed
- Test: `tests/faults/test_restores.py::test_snapshot_that_is_newer_than_the_checkpoint_replaces_a_lost_slot`
- Change: If a copy lacks a slot, `reincarnate` offers to continue from a later snapshot instead of giving up the later commits.

**Found by** a model-run test of the operator's tools.

**Symptom.** A copy had an old `checkpoint`, a later snapshot, and lacked one slot between them. The offered
`--accept-loss-at-lsn` lost every commit from that slot on.

**Cause.** `reincarnate` searched for a snapshot only if `checkpoint` or its own snapshot was unusable.

**Fix.** It also searches if the log is incomplete. The operator must still accept the result. This search does not
wait for the listing delay, because the documented copy writes its snapshots two such delays before its end.

**Cost.** A snapshot that a restore in place has failed to delete is offered too; the refusal names it.
