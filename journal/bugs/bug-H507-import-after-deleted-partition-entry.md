# H507: After the entry of a partition table was deleted, an import into the parent skipped the file

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_deleted_entry_of_a_partition_or_its_parent_applies_to_both`

Found by a model-run test. The partition had been truncated, so the rows were missing, with status 0. The fix of [F813](bug-F813-import-into-partition-table.md) caused it.

**Cause.** That fix writes a second entry for the parent, which the printed and the documented `DELETE` leave.

**Fix.** The parent's entry names the partition. An import first deletes each entry of its table whose counterpart is gone.

**Cost.** One query for each import, which needs `DELETE` on the ledger only after someone has deleted such an entry.
