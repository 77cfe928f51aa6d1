# G501: Import and export denied that a partition table exists

- State: fixed
- Test: `tests/cluster/transfer/test_export_history.py::test_transfers_a_partition_table_that_the_catalogs_omit`

Found by a model-run test. They gave 42P01 once its parent also had a partition of `ADD PARTITION`.

**Cause.** Both read the columns from the catalogs, which then show only the parent.

**Fix.** Export describes the table by a query, as for a former version. Import says that it needs the parent.

**Cost.** One more catalog query for an import. It cannot load such a partition by its own name.
