# F805: An import into a restored table doubled its old files after a new one

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_old_files_of_a_restored_table_after_a_new_one`

Found by a model-run test. A dropped table was restored, one new directory was imported, and then the whole directory.

**Cause.** The refusal of V222 ended with the table's first entry.

**Fix.** The refusal applies to each file. See [F803](bug-F803-import-after-staging-table.md).

**Cost.** That of F803.
