# H804: A damaged identity in the target stopped every backup

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_next_run_repairs_each_lost_or_damaged_object_of_the_log`

Found by a model-run test. No release has it: the upgrade of a backup to format 4 caused it.

**Cause.** That upgrade decodes `identity`, and returned the error.

**Fix.** A damaged `identity` counts as absent, so the run writes a new one.
