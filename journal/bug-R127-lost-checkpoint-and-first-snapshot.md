# R127: No recovery without `checkpoint` and the snapshot of a reincarnation

- State: open
- Test: `tests/faults/test_restores.py::test_previous_incarnation_replaces_a_lost_checkpoint_and_snapshot`
- Known issue: If both `checkpoint` and the snapshot that `reincarnate` wrote are lost before the next checkpoint, `reincarnate` refuses the database and offers no recovery. Restore `checkpoint`.

**Found by** a model-run test of the operator's tools.

**Symptom.** The only output is that the first slot does not continue the history. Nothing is changed.

**Cause.** Only `read_log_without_snapshot` searches for the previous incarnation.

**Fix.** None was tried.

**Cost.** None.
