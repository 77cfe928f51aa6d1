# K102: A backup of a busy source with a damaged object never gave up

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_new_commits_do_not_prolong_a_run_that_meets_a_damaged_object`

Found by a model's reading, and reproduced by a model-run test. Without `--follow`, the command ran for as long as the source had commits. By the same
rule, it kept the source from deleting garbage, also that of a purge.

**Cause.** Each failed pass copied the objects of the newest commits, which counted as progress.

**Fix.** Once two passes have met the same damaged object, no copy counts as progress until a pass succeeds.

**Cost.** If the pass after the repair takes over 10 minutes, the source no longer waits for it.

**Test.** `tests/faults/test_backup_damage.py::test_new_commits_do_not_prolong_a_run_that_meets_a_damaged_object`.
