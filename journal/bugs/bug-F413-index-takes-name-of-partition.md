# F413: An index or a sequence takes the name of a partition

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_index_or_sequence_does_not_take_the_name`
- Change: An index or a sequence can no longer take the name of a partition that is a table.

**Found by** a model-run test.

**Symptom.** `DETACH` failed after `CREATE INDEX` with the partition's name, and the sequence of a `serial` column hid a
partition.

**Cause.** `TableEditor::reserve_name` is below the module that searched the partitions.

**Fix.** That of F406.

**Cost.** None.
