# F802: A dump omitted a partition that was added after a catalog query

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_has_the_rows_of_every_kind_of_partition`

Found by a model-run test. A table of `PARTITION OF` partitions got one of `ADD PARTITION`. Each server that had answered a catalog query kept `relkind = 'p'`, so pg_dump read only the former partitions.

**Cause.** The cache compared the partition tables of two versions, but not whether they were all the partitions.

**Fix.** It compares `TableSummary::has_only_partition_tables`, from which the kind is derived.

**Cost.** None. Comparing the number of partitions would rebuild the catalogs after each `ADD PARTITION`.
