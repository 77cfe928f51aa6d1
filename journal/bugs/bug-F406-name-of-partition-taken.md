# F406: Another user takes the name of a partition

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_partition_of_another_table_does_not_take_the_name`
- Change: `RENAME TO`, `DETACH` and `RESTORE` no longer take the name of another table's partition.

**Found by** a model-run test.

**Symptom.** A user added a partition with the name of another owner's partition to its own table, and renamed that
table or detached the partition. It then received the owner's inserts.

**Cause.** Only some callers tested a name against partitions, and `ADD PARTITION` could create a table without any test
(F401). `RESTORE` took a name for its own if it merely had the table's prefix.

**Fix.** `Transaction::lock_unused_name` searches the partition tables too, and is the only test. A partition becomes a
table only after it. Renaming a table lists only the names that resolve to it.

**Cost.** A new index or sequence loads each table whose name is a prefix of its own, as a new table did.
