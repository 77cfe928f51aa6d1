# R64: The lost snapshot of a reincarnation had no recovery

- State: fixed
- Test: `tests/faults/test_restores.py::test_previous_incarnation_replaces_the_lost_snapshot_of_a_reincarnation`
- Change: `reincarnate` recovers a database that has lost the snapshot of its last reincarnation.

**Found by** a model-run test of the operator's tools.

**Symptom.** `reincarnate` failed although the earlier snapshot and every slot existed.

**Cause.** It searched only the new incarnation.

**Fix.** If that has no readable log, it offers to continue from the incarnation of the last earlier slot.

**Cost.** None.
