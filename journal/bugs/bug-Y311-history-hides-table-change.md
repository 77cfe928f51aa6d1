# Y311: The history hid a change of a table behind an added or dropped partition

- State: fixed
- Test: `tests/cluster/test_history.py::test_partition_rows_hide_no_change_of_the_table`

**Found by** a model-run test.

**Symptom.** A `RESTORE` appeared only as `ADD PARTITION`, and a `DROP COLUMN` beside a `DROP PARTITION` not at all.

**Cause.** Such a partition's row replaces the table's commands, and the table had a row only if no partition had changed.

**Fix.** If no partition's row has the table's commands, a restore or a change of the definition gives the table its own row.

**Cost.** None.
