# F813: An import into a partition table could not continue

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_continues_in_a_partition_table`

Found by a model-run test. Its repetition claimed that the table had no rows, and the printed `DELETE` then doubled them. A file that had come through the parent loaded again.

**Cause.** The test for rows was `reltuples > 0`, which is -1 for a partition.

**Fix.** Import reads the counts from `fenceline.tables` and `fenceline.partitions`. A batch also records its files for the parent, whose primary key excludes a concurrent import into that.

**Cost.** Two entries for each file of such an import.
