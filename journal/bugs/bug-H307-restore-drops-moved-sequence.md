# H307: RESTORE drops a sequence whose owning column is newer

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_sequence_outlives_a_newer_owning_column`

**Found by** a model-run test.

**Symptom.** The restore failed with 2BP01, or dropped a sequence that existed at its position.

**Cause.** The sequence kept today's owning column, which the restored definition lacks.

**Fix.** It returns to its former column. One that existed without that owner loses the owner instead of being
dropped.

**Cost.** None.
