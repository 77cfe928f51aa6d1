# F705: A replaced fence stopped an existing backup for good

- State: fixed
- Test: `tests/faults/test_late_checkpoint.py::test_database_with_a_replaced_fence_is_verified_copied_and_promoted`

Found by a model-run test. Each run said that the source was restored.

**Cause.** `check_continuation` took any other bytes in the last fence's key for another history.

**Fix.** Only two fences of that epoch, each written by a primary, are compared. The fence's slot must be the same too.

**Test.** `tests/faults/test_late_checkpoint.py::test_database_with_a_replaced_fence_is_verified_copied_and_promoted`.
