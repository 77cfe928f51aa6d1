# Z703: After a setval with an unknown outcome, the primary kept the former position

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_primary_follows_a_setval_whose_outcome_was_unknown`

Found by a model-run review. Such a `setval` fails with 40001, and can still take effect, as sequence functions do despite any error. Until the next `nextval`, the primary then showed the former
`last_value`. If the `setval` had gone backwards, a `RESTORE` did not advance the sequence, which then repeated the restored IDs.

**Cause.** `SequenceAllocator` discarded its range, but still answered `find_position` from memory.

**Fix.** After an unknown outcome it forgets the position too, so readers use the stored one.

**Cost.** If that `setval` has no effect, the rest of the reserved range is skipped.
