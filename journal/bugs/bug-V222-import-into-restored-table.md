# V222: An import loaded its files again into a restored table

- State: fixed
- Test: `tests/cluster/transfer/test_import_objects.py::test_refuses_files_whose_rows_a_restored_table_has`

Entries of `fenceline_imported_files` belong to an OID, and RESTORE gives a dropped table a new one. The next run of the same
import doubled every row of a table without a primary key. A clone also has its own OID.

**Fix.** The client cannot know where a table's rows came from, so it refuses a file that has an entry of another table if the target has
rows and no entry. The message has the statement that copies the entries.

**Rejected.** Entries by name fail for a renamed table. A refusal for every entry of another table prevents the resumption of
an import into a recreated staging table.

**Limit.** Entries do not follow rows that `INSERT ... SELECT` or `EXCHANGE PARTITION` moves into a table that has entries. [F803](bug-F803-import-after-staging-table.md) replaced this rule.
