# J703: A column's new sequence splits a shared one at a restore

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_sequence_of_another_column_does_not_replace_a_shared_one`

**Found by** a model-run test.

**Symptom.** Two restored tables returned the same IDs, or the restore failed with 2BP01.

**Cause.** A sequence that the column owned became the successor of a shared one, and its former owner could not
adopt it.

**Fix.** A newer sequence is a successor only without an owning table, or if that has the name of the former one.

**Cost.** None.
