# Z202: Open cursors kept table versions outside the budget

- State: fixed
- Test: `tests/cluster/test_version_memory.py::test_versions_of_open_cursors_add_up`

Found by a model-run review of the fix of [J903](bug-J903-transactions-keep-versions.md).

**Cause.** A suspended query keeps the version of each table that it reads, also after the cache has evicted it, and only a writing transaction counted its versions.

**Fix.** A cursor or named portal that has started counts them in the same way, once for all holders. A connection has only one other running query, whose versions still do not count.

**Cost.** That of J903, for each named portal that returns a row.
