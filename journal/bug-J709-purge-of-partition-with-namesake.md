# J709: The purge of a dropped partition's name misses it if a table has also had that name

- State: open
- Test: `tests/cluster/test_purge_scope.py::test_purge_of_a_dropped_partition_is_refused_although_a_table_had_its_name`

**Found by** a model-run test.

**Symptom.** The purge succeeded, and `AS OF` still read the partition. The manual says to name the parent, which
works.

**Cause.** The refusal of K302 applies only if no table has had the name.

**Fix.** None yet.

**Rejected.** A refusal would make that table impossible to purge while its namesake is in the history, and purging
the parent would end the history of a table that may be unrelated.

**Cost.** Open, with an expected failure.
