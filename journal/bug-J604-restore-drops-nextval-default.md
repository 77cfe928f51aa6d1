# J604: A restore dropped a partition's `nextval` default without a warning

Found by a model-run test. The sequence belonged to another column, or to a table with the same column names.

**Cause.** The fix of [J209](bug-J209-restore-drops-partition-default.md) took each plain call for a `serial` default.

**Fix.** Only the `serial` default of the table itself, or of the parent's same column, is replaced with a notice. Any other gives the warning, and
belongs to what J209 leaves open.

**Test.** `tests/cluster/test_dumped_defaults.py::test_restore_reports_a_replaced_default`
