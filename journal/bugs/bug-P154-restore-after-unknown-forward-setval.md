# P154: An open RESTORE repeats values after a forward setval with an unknown outcome

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_open_restore_skips_the_values_before_a_setval_whose_outcome_was_unknown`

**Found by** a model-run test. No release has it: the fix of Z703 caused it.

**Symptom.** Another session takes the values up to 5,001, and its `setval` to 100,000 times out. The restore commits, and its sequence returns 33.

**Cause.** The allocator then forgets the stored position, which `find_unused_value` took to mean that no value had been returned.

**Fix.** Without a stored position, the restore continues after the last returned value.

**Cost.** None.
