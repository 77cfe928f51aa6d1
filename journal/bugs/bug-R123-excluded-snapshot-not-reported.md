# R123: `reincarnate` offered only one of several states

- State: fixed
- Test: `tests/faults/test_restores.py::test_operator_can_select_the_state_before_or_after_a_gap`
- Change: If the snapshot after a missing slot has damaged tables, `reincarnate` names the states before and after the gap, and accepts either.

**Found by** a model-run test of the fix of R102.

**Symptom.** Rows were copied to a table whose block was lost, and then truncated: only the state without them was offered.
After a `DROP TABLE` of an empty table instead, the only offer gave up 93 commits.

**Cause.** No comparison of two states shows where rows have moved, or which ones the operator needs.

**Fix.** The comparison selects only the default. A warning names each other state with its `--accept-loss-at-lsn`.

Without `checkpoint` or its snapshot, only the newest snapshot is offered, as operations.md states. The comparison was not
extended to that case: the first slots of a partly truncated log can have intact but empty tables, which would win.

**Cost.** None.
