# P252: A purge left the value if the files were exchanged back after `VACUUM FULL`

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_files_that_have_returned_to_its_table`
- Change: A purge rewrites the files that have returned to its table from another one.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Cause.** `add_stale_tables` skipped the purged tables, whose `VACUUM FULL` is the user's step. Files that were in a staging table during that step had missed it.

**Fix.** A partition of a purged table is stale if its source tables include a purged table and another one.

**Cost.** A purge without a preceding `VACUUM FULL` rewrites those partitions.
