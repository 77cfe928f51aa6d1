# P255: A purge left the value if the files passed through an empty staging table meanwhile

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_files_that_pass_through_an_empty_table`
- Change: A purge follows files that pass through an empty staging table meanwhile.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Cause.** `rewrite_partitions` took its expected contents from a snapshot that was older than the plan. A table that was empty then and at its rewrite counted as unchanged.

**Fix.** Each `StalePartition` names the version of its table that the plan has read.

**Cost.** None.
