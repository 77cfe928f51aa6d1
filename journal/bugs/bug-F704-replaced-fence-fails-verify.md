# F704: A replaced fence made `verify` fail for good

- State: fixed
- Test: `tests/faults/test_late_checkpoint.py::test_database_with_a_replaced_fence_is_verified_copied_and_promoted`

Found by a model-run test. After one late slot write, `verify` always exited with 1, and every later backup needed `--accept-loss-at-lsn`.

**Cause.** `verify` required a TAKEOVER in each fence's key, and the backup omitted a replaced one.

**Fix.** A slot of an earlier epoch in that key excludes further writes just as the fence did, so `verify` accepts it. The backup must not copy it,
since its commit would appear. It writes a fence without a writer instead, also for a fence that the source has lost. Each start of `backup` adds the
fences that its target lacks.

**Options.** A repair by the primary needs a living primary, and the true bytes of the fence.

**Cost.** One read of the target for each epoch, at each start of `backup`.

**Test.** `tests/faults/test_late_checkpoint.py::test_database_with_a_replaced_fence_is_verified_copied_and_promoted`,
`tests/unit/backup/late_write_test.cpp`.
