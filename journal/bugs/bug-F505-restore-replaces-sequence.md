# F505: RESTORE replaces a table's sequence by an older copy

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_keeps_the_present_sequence`

**Found by** a model-run test.

**Symptom.** A second restore from before a drop returned IDs again, renamed the sequence and lost its grants.

**Cause.** A former sequence with another ID was always copied, and the present one dropped.

**Fix.** The present sequence takes the role of the former one if it is a copy of it (`original_id`), or
belongs to the same column. It is then advanced as in F506. A new copy also follows the dropped sequences of
its name.

**Cost.** See F506.
