# R102: `reincarnate` chose a damaged snapshot that lacked an intact table

- State: fixed
- Test: `tests/faults/test_restores.py::test_later_snapshot_does_not_cost_readable_rows`

**Found by** a model-run test of the fix of R100.

**Symptom.** A table was copied into another and dropped during a live copy. Afterwards neither was
readable. No release had this.

**Cause.** `adds_damage` examined only the snapshot's tables.

**Fix.** A damaged snapshot must have each table from before the gap.

**Cost.** None.
