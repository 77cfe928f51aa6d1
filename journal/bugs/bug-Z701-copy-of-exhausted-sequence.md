# Z701: After a setval to the limit, a clone or a restored dropped table gets an exhausted sequence

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_copy_ignores_an_uncorrected_setval_to_the_limit`

Found by a model-run review of the fix of Y801. Each `INSERT` failed with 2200H. With `bigserial`, the restore itself failed, so a dropped table could not be restored.

**Cause.** `copy_sequence` read the present position of the copied counter by itself, without the rule that replaces a `setval` at the limit by the restored rows.

**Fix.** `SequenceHistory::find_unused_value` treats that position like every other.

**Cost.** None.
