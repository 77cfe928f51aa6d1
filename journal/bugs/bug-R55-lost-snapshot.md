# R55: `reincarnate` could not recover from a lost snapshot

- State: fixed
- Test: `tests/faults/test_restores.py::test_slots_replace_a_lost_snapshot`
- Change: `reincarnate` recovers a database whose snapshot is missing or damaged, if the slots or another snapshot remain.

**Found by** a model-run test of restores and replication.

**Symptom.** It failed with a 404 or a decoding error, although every slot existed.

**Cause.** The error of the snapshot's read ended the command.

**Fix.** It ignores that snapshot and `checkpoint`, and continues as without `checkpoint`. The refusal names
the snapshot, and says if the readable log ends before it.

**Cost.** None.
