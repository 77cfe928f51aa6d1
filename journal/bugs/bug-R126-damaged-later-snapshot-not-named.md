# R126: A damaged snapshot after a gap was not named

- State: fixed
- Test: `tests/faults/test_restores.py::test_damaged_snapshot_after_a_gap_is_named`

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` and `reincarnate` failed with a checksum error without a key.

**Cause.** The audit returned the decoding error unchanged.

**Fix.** The error names the key, and operations.md says to delete it, as for a damaged slot. Ignoring it would discard
evidence of the gap.

**Cost.** None.
