# S04: A repeated migration step blocks writers

- State: open
- Test: `tests/cluster/test_released_formats.py::test_migration_after_a_conflict_blocks_no_writer` (expected failure)
- Known issue: During the migration to format 2, a change that conflicts with a step makes the table's writers wait while the step is repeated: 12 s for a partition of 8 million rows. Readers do not wait.

**Found by** a model-run test of the upgrade.

**Symptom.** An INSERT waited 11.6 s on a partition of 8 million rows.

**Cause.** After a conflict with a change, the step builds its indexes again under the table's lock,
so that a busy table is migrated at all.

**Fix.** None was attempted.

**Cost.** None.
