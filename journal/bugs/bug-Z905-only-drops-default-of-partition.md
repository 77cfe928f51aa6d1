# Z905: `ALTER TABLE ONLY ... DROP DEFAULT` dropped a partition's own default

- State: fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_default_of_one_partition`

**Found by** a model-run test.

**Symptom.** After a restore had given one partition a default, that statement on the parent made later insertions store NULL.

**Cause.** The parent's column stores that default, and the action ignored `ONLY`.

**Fix.** With `ONLY`, a default that only partitions have stays. That of the table still applies to all partitions, and is dropped for all.

**Cost.** None.
