# F804: An import after a dump and restore loaded every file again

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_tables_that_swap_oids_in_a_dump_keep_each_row_once`

Found by a model-run test. The restore created the tables in another order, so one got the OID and the entries of another.

**Cause.** Entries were keyed by the OID alone, which is a hash of a creation counter. The table had entries, so the refusal of V222 did not apply.

**Fix.** The files are now another table's, and are refused as in [F803](bug-F803-import-after-staging-table.md). The opposite mistake, skipping a file because of an inherited entry, needed an identity: each entry now has the table's name,
and the database's incarnation with the table's ID. A rename keeps one, and a recovery from a backup the other. An entry with neither, and each older one with that OID, belongs to another table. The owner's next import adds the columns to a ledger of release 3.

**Limit.** If an OID has only entries of release 3, only the history shows that they are older than the table, and import then refuses to skip them. Once that has expired, or the table has a newer entry, a table with rows that has inherited the OID skips those files if it is given them. No file loads twice.

**Cost.** The ledger has two more columns, and the server the view `fenceline.incarnation`. After a restore into another database, a repeated import needs the statement that it prints.
