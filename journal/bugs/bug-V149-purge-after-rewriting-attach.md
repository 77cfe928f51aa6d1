# V149: A purge left the rows of a table that ATTACH had rewritten

- State: fixed
- Test: `tests/cluster/test_partition_tables.py::test_purge_ends_the_history_of_a_table_that_attach_has_rewritten`

A purge finds staging tables by their common objects. ATTACH rewrites a table that lacks the primary key, so no committed
version of it had one. Its rows stayed in the bucket, and readable with AS OF, after the documented erasure.

**Fix.** A purge also ends the history of each dropped table that a recorded exchange or ATTACH leads from.
