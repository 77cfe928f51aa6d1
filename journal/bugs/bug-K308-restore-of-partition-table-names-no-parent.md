# K308: RESTORE TABLE says that a partition did not exist

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_of_a_partition_table_names_its_parent`

**Found by** a model-run test.

**Symptom.** `RESTORE TABLE lines_1` failed with "did not exist", although `AS OF` read it.

**Cause.** The name was resolved as a table before the search for its parent.

**Fix.** The error names the statement that restores the partition. Its SQLSTATE is unchanged.

**Cost.** None.
