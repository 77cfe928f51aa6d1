# R122: With two gaps, `reincarnate` chose the worse snapshot

- State: fixed
- Test: `tests/faults/test_restores.py::test_snapshot_after_a_second_gap_is_compared_with_its_predecessor`

**Found by** a model-run test of restores.

**Symptom.** It offered a state in which a table from between the gaps had fewer readable rows. In another copy, it gave
up the commits after the second gap, of which only a new table was damaged. No release has it.

**Cause.** Each snapshot was compared only with the log before the first gap, and an intact one always won.

**Fix.** From the oldest to the newest, each snapshot is compared with the best earlier state.

**Cost.** One log state in memory for each gap. Objects are now checked once for each gap, not for each snapshot.
