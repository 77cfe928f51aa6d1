# H602: RESTORE can exhaust the sequence of another user

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_moves_no_sequence_of_another_user`

**Found by** a model-run test.

**Symptom.** With the first fix of F506, a user without privileges moved another table's sequence to its
limit.

**Cause.** The check of privileges exempted each owned sequence.

**Fix.** It exempts only those of the restored table. Any other needs `UPDATE`, or `USAGE` to skip only its
own former values.

**Cost.** None.
