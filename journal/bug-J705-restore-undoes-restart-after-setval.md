# J705: RESTORE exhausts a sequence whose setval to the limit was corrected

- State: partly fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_ignores_a_setval_to_the_limit_before_a_restart`

**Found by** a model-run test.

**Symptom.** After a correction with `RESTART`, or a restore to a position after the wrong `setval`, each `INSERT`
failed with 2200H.

**Cause.** The rule of H605 did not apply to the last position of a former counter.

**Fix.** It does now.

**Cost.** Open: a restore to a position at which the sequence was at its limit returns there. The history after
that position cannot tell it from a sequence that has returned all its values, and a `setval` corrects it.
