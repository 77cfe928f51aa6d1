# Y804: RESTORE PARTITION refused a later column of a domain, and a table from LIKE

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_domain_of_a_later_column_decides_about_null`, `test_partition_from_before_a_default_without_one_value_is_refused`

**Found by** a model-run test of the fix of [Y312](bug-Y312-restore-omits-volatile-default.md), which caused the second case.

**Cause.** A later column without a default lost its domain in the comparison. The mark of Y312 was the table's ID, which `LIKE` copied to another table.

**Fix.** The column keeps its domain, against which the restore already checks NULL. The mark is a reserved value.

**Cost.** None.
