# R127: No recovery without `checkpoint` and the snapshot of a reincarnation

- State: fixed
- Test: `tests/faults/test_restores.py::test_previous_incarnation_replaces_a_lost_checkpoint_and_snapshot`

**Found by** a model-run test of the operator's tools.

**Symptom.** The only output is that the first slot does not continue the history. Nothing is changed.

**Cause.** Only `read_log_without_snapshot` searches for the previous incarnation.

**Fix.** Without `checkpoint`, `reincarnate` also offers the log of the previous incarnation. It requires
`--accept-loss-at-lsn`, and states that all commits of the incarnation in `identity` are missing.

**Cost.** None.
