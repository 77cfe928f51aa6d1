# J705: RESTORE exhausts a sequence whose setval to the limit was corrected

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_ignores_an_earlier_setval_to_the_limit`

**Found by** a model-run test.

**Symptom.** After a correction with `RESTART`, or a restore to a position after the wrong `setval`, each `INSERT`
failed with 2200H.

**Cause.** The rule of H605 did not apply to the last position of a former counter, or to a `setval` before the
restored position.

**Fix.** If the sequence was exhausted at the restored position, the restore looks for the `setval` that chose it in
the earlier history, and counts the position before that. Wherever it ignores a position at the limit, it skips the
values of the restored column instead. That also stops a sequence from repeating explicit IDs that had really reached
its limit.

**Rejected.** Ignoring the position without reading the rows repeats the IDs of a dump whose sequence was exhausted.

**Cost.** Only for an exhausted position: one scan of the history, and one of the column. The sequence stays
exhausted if the `setval` has expired, or if its column is no integer.
