# Y801: A row at the limit makes RESTORE exhaust a sequence

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_ignores_special_rows_at_or_beyond_the_limit`

**Found by** a model-run test. No release has it: the fix of J705 caused it.

**Symptom.** After a corrected `setval` to the limit, a restore exhausted the sequence again, or failed for `bigint`, if
one row had an ID at or beyond that limit.

**Cause.** The restore skipped to the plain maximum of the column.

**Fix.** It counts only values within the bounds that leave the sequence another, and the limit only if it follows those.

**Cost.** None.
