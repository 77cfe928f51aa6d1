# K301: An import doubled the rows of a staging table whose entries were deleted

- State: fixed
- Test: `tests/cluster/transfer/test_import_archive.py::test_refuses_files_of_a_staging_table_without_entries`

**Found by** a model-run test.

**Symptom.** A staging table was loaded, exchanged, and cleared with the documented `DELETE`. An import of the
whole directory into the final table then loaded those files again.

**Cause.** The entry of the staging table was the only evidence of its rows, and the `DELETE` had two meanings:
this table lacks the rows, and no table has them.

**Fix.** Each entry gets an archived copy in the same ledger, under a key that no `DELETE` by OID, name or URL
matches. Only other tables heed it. The owner's first import archives the entries of release 3.

**Rejected.** Reading the ledger with `AS OF` ends with the history, and needs a query for each `DELETE`. A second
table needs new grants.

**Cost.** The ledger has one more row for each load of a file, and an import makes one more query for each ledger.
A file that another table has ever loaded can need a declaration. Entries that were deleted before the upgrade, or
with their copies, prove nothing.
