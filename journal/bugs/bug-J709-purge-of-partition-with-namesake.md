# J709: The purge of a dropped partition's name misses it if a table has also had that name

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_of_a_namesake_follows_that_of_the_former_parent`

**Found by** a model-run test.

**Symptom.** The purge succeeded, and `AS OF` still read the partition.

**Cause.** The refusal of K302 applied only if no table had had the name.

**Fix.** The purge fails with 42809 before it changes anything, if a readable version of a table that it does not
reach has rows in a partition table of that name. It succeeds once that table is purged.

**Rejected.** Purging the parent too would end the history of a table that may be unrelated.

**Cost.** The namesake can be purged only after the former parent, or after that history has expired. A purge reads
the partition map of each table whose name is a prefix of the purged one.
