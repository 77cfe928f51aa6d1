# J604: A restore dropped a partition's `nextval` default without a warning

- State: fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_default_of_one_partition`

Found by a model-run test. The sequence belonged to another column, or to a table with the same column names.

**Cause.** The fix of [J209](bug-J209-restore-drops-partition-default.md) took each plain call for a `serial` default.

**Fix.** The partition keeps such a default, by the rule of J209. An earlier attempt only added a warning.
