# F604: A purge misses a dropped table that was renamed before

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_finds_a_dropped_table_by_each_name`

**Found by** a model-run test.

**Symptom.** After a swap of names and a drop, `AS OF` still returned the erased row.

**Cause.** Only the name at the drop was compared.

**Fix.** Each name within the history counts for a dropped table. A renamed table that still exists keeps its
rows anyway, so it keeps its history too, and a notice names it.

**Cost.** None.
