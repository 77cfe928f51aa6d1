# Y201: An import skipped the files of a dropped partition table of the same name

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_the_entries_of_a_dropped_partition_table`

**Found by** a model-run test.

**Symptom.** After `DROP TABLE` and `CREATE TABLE ... PARTITION OF`, the import exited with 0 and loaded nothing.

**Cause.** A partition has no ID. Its OID and its identity come from its parent and its name, so the former entries counted as its own.

**Fix.** Import refuses to skip a file whose entry precedes the last removal of that name in the history. It prints a statement for each case,
since `DETACH` and `ATTACH` keep the rows.

**Cost.** One query of the history for an import into a partition table that skips files. Without the drop in the history,
the case looks like a `TRUNCATE`, after which the user deletes the entries.

**Limit.** The refusal needs the drop in the history. The manual says to delete the entries otherwise.
