# F814: A file loaded twice after an OID collision

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_files_that_were_recorded_under_a_former_oid`

Found by a model-run test. A schema with the hash of a table took its OID for a while. A file that was imported meanwhile loaded again afterwards.

**Cause.** Its entry had the table's temporary OID, and so counted as that of an unrelated table.

**Fix.** The history has a `COPY` that no own batch explains, so import refuses the file and prints the statement that copies the entry. See [F803](bug-F803-import-after-staging-table.md).

**Rejected.** Giving tables precedence for OIDs would move the OID of each table that is displaced today, and two tables can still collide.

**Cost.** After a collision, one manual statement.
