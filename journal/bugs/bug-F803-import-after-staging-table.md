# F803, V231: An import doubled the rows that had come through a staging table

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_files_whose_rows_came_through_a_staging_table`

Found by a model-run test. It is V231. Rows arrived through `EXCHANGE PARTITION`, `INSERT ... SELECT` or `import --partition`, and the import of the whole directory loaded their files again.

**Cause.** Entries of `fenceline_imported_files` stay with the table that loaded the file. The refusal of V222 applied only to a table without any entry, and `--partition` recorded nothing.

**Fix.** `--partition` records its objects. A file that has only another table's entry, in any readable ledger, loads only with a proof that the target lacks its rows: the target is empty, or `fenceline.history` shows
that every commit that gave it rows since that entry (or since it was last empty) was a `COPY`, and that it has at least as many own batches. Each batch repeats the check if another kind of commit has happened since the start.
The entry with an empty URL, by which a user declares that the table lacks the rows, now covers only older entries.

**Rejected.** Refusing every file of another table stops the resumption of an import into a recreated table, and two tables that one directory feeds. Comparing the table's row count with that of its entries
misses a correction with as many rows, and the counts would need `UPDATE` on the ledger. A search for the file's rows misses rows that were transformed, or that have generated keys.

**Limit.** An entry that was deleted, or that is in a ledger which the user may not read, proves nothing.

**Cost.** Two more catalog queries for an import, and one query of the history for each batch. Without a proof (no history, no SELECT on the table, other writers), a file of another table needs a declaration. `--partition s3://` needs SELECT and INSERT on the ledger.
