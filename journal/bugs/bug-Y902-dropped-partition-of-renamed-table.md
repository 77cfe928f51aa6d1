# Y902: After a rename of the parent, an import skipped a dropped partition's files

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_the_entries_of_a_dropped_partition_after_a_rename`

**Found by** a model-run test of the fix of [Y201](bug-Y201-entries-of-dropped-partition.md).

**Cause.** Import searched the history only for the parent's present name.

**Fix.** It also searches for each name that the ledger has recorded for the parent.

**Cost.** None. The fix of [P904](bug-P904-partition-dropped-under-temporary-name.md) has replaced this search.
