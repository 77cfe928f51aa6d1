# R128: An outdated `--accept-loss-at-lsn` selects an earlier state

- State: fixed
- Test: `tests/faults/test_restores.py::test_operator_can_select_the_state_before_or_after_a_gap`

**Found by** a model-run test of the operator's tools.

**Symptom.** `reincarnate` continued from lsn=10 with 8 of 60 rows, and did not mention lsn=63.

**Cause.** The value that selects an alternative does not depend on which other states exist.

**Fix.** The value of an alternative ends with that of the default state.

**Cost.** None.
