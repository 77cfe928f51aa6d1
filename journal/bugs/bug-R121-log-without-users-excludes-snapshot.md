# R121: `reincarnate` preferred a state without users to a damaged snapshot

- State: fixed
- Test: `tests/faults/test_restores.py::test_damaged_snapshot_replaces_a_log_without_users`

**Found by** a model-run test of restores.

**Symptom.** It refused the copy without offering `--accept-loss-at-lsn`, although a later snapshot had the users.

**Cause.** `adds_damage` protected the tables before the gap, even if that state could not be accepted.

**Fix.** Any snapshot with users replaces a state without them.

**Cost.** None.
