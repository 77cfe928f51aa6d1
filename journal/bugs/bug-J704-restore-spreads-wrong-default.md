# J704: RESTORE takes the serial sequence of an unrelated table

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_sequence_of_another_column_does_not_replace_a_shared_one`

**Found by** a model-run test.

**Symptom.** A wrong default stayed, and since the fix of J305 it reached other restored tables.

**Cause.** Any newer sequence in the default counted as the successor.

**Fix.** That of [J703](bug-J703-owned-successor-splits-sequence.md).

**Cost.** None.
