# F711: `backup --follow` exited at one 403 in its first pass

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_following_backup_retries_a_denial_in_its_first_pass`

Found by a model-run test. The same fault in a later pass was retried.

**Cause.** A denial before the first complete pass counted as a wrong configuration.

**Fix.** With `--follow`, a denial is retried like any other failure.

**Cost.** With wrong credentials, `--follow` warns at each attempt instead of exiting.

**Test.** `tests/faults/test_backup_damage.py::test_following_backup_retries_a_denial_in_its_first_pass`.
