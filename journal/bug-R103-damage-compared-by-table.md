# R103: `reincarnate` can choose a snapshot with more lost blocks

- State: open
- Test: `tests/faults/test_restores.py::test_later_snapshot_does_not_cost_readable_rows`
- Known issue: If a copy lacks a log slot and both old and new blocks of one table, `reincarnate` can offer a later state in which less of that table is readable. Copy again.

**Found by** a model-run test of the fix of R100.

**Symptom.** One lost old block let it accept ten lost blocks of that table.

**Cause.** `adds_damage` compares tables, not objects.

**Fix.** None attempted.

**Cost.** None.
