# F603: A purge misses a table that existed within one transaction

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_finds_a_dropped_table_by_each_name`

**Found by** a model-run test.

**Symptom.** After a detach and a drop in one transaction, the purge failed with 42P01.

**Cause.** Dropped names came only from the entries that a commit replaced.

**Fix.** A commit records each name of the tables that it drops, and their unused trees are purged with them.
The name of a dropped partition gives 42809, with its table.

**Cost.** A name for each drop.
