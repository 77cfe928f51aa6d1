# F710: `backup --follow` exited with 0 without any complete pass

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_following_backup_without_a_complete_pass_fails_at_the_signal`

Found by a model-run test. `SIGTERM` gave status 0 and the position of an earlier run.

**Cause.** The signal handler tested the target's LSN.

**Fix.** It tests whether a pass of this process has completed.

**Test.** `tests/faults/test_backup_damage.py::test_following_backup_without_a_complete_pass_fails_at_the_signal`.
