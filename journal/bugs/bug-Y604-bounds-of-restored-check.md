# Y604: A restored partition's CHECK kept outdated bounds

- State: fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_check_of_single_partitions`

**Found by** a model-run test of the fix of [J210](bug-J210-restore-of-unvalidated-check.md).

**Symptom.** The check of a default partition refused the rows of later partitions, and admitted those of dropped ones. A detached table admitted violations outside its former bounds.

**Cause.** The constraint has the bounds as text.

**Fix.** A default partition with its own `CHECK` is refused again. `DETACH` gives the table the plain condition, and a later `ATTACH` adds its new bounds.

**Cost.** J210 stays open for a default partition.
