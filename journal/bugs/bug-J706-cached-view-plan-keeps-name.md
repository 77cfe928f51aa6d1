# J706: A cached plan misses the rename of a table in a view's constant

- State: fixed
- Test: `tests/cluster/test_view_dependencies_on_names.py::test_cached_plan_follows_the_rename_of_a_named_table`

**Found by** a model-run test.

**Symptom.** `pg_relation_size('t')` in a view failed after a rename, or measured another table.

**Cause.** The plan had the name in a string, and no dependency on the table.

**Fix.** The plan depends on it.

**Cost.** None.
