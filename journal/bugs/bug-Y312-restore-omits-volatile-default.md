# Y312: RESTORE PARTITION gave NULL to a later column with a volatile or long default

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_default_without_one_value_is_refused`

**Found by** a model-run test.

**Symptom.** After `TRUNCATE` and `ADD token uuid DEFAULT gen_random_uuid()`, each restored row had NULL there.

**Cause.** Only an empty table accepts such a column, so it has no initial value. The rule of [F504](bug-F504-restore-gives-backfilled-column-null.md) took that for NULL.

**Fix.** The column gets a reserved `rewrite_id`, so the same rule refuses the restore with 42804. A random ID would also have refused the
partitions of a recreated table, which have that column.

**Cost.** None.
