# R103: `reincarnate` could choose a snapshot with more lost blocks

- State: fixed
- Test: `tests/faults/test_restores.py::test_later_snapshot_does_not_cost_readable_rows`

**Found by** a model-run test of the fix of R100. No release has it.

**Symptom.** One lost old block let it accept ten lost blocks of that table.

**Cause.** `adds_damage` compared tables, not objects.

**Fix.** A snapshot is rejected if a table has a newly damaged object and fewer rows in intact blocks. Either condition
alone would give up commits needlessly: the first if both versions of one block are lost, the second after a `DELETE`.

**Cost.** `reincarnate` decodes each inline manifest twice.
