# F909: The catalogs of many partition tables exhausted the memory

- State: fixed
- Test: `tests/cluster/test_partition_catalogs.py::test_memory_does_not_grow_with_the_columns_of_partitions`

Found by a model-run test. With 180,000 partition tables of 30 columns, one query of `pg_attribute` took 3.2 GiB outside the budget.

**Cause.** Each partition had a copy of its parent's columns, indexes and constraints, and each view kept a row for each of them.

**Fix.** `PartitionRelations` keeps only the OID and a hash of the name of each partition table and index, and the budget is charged while it is built. A scan derives their rows in batches,
with only the columns that it reads, and skips the relations that its conditions and joins exclude. The inherited constraints of a table get one range of OIDs, so none is stored. All other rows of a view are reserved as they are added.

**Cost.** The rows of partitions are computed for each statement. The OIDs of their CHECK and NOT NULL constraints are above 2^31. About 100 bytes for each partition table and index stay outside the budget.
