# R52: A missing `lease` hid a gap in the log

- State: fixed
- Test: `tests/faults/test_restores.py::test_missing_lease_does_not_hide_a_gap`

**Found by** a model-run test of restores and replication.

**Symptom.** For a copy without `lease` and one slot, both commands named only `lease`. The advised option
lost 18 of 20 rows.

**Cause.** The absent lease stopped the audit before the read that reports the gap.

**Fix.** The audit reports an absent lease only if it finds no gap, and both commands repeat it after the
listing delay. The refusal also names each table that would lose a manifest, a block or an index.

**Cost.** Both commands take 10 s without `lease`.
