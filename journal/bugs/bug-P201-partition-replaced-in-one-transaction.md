# P201, P404: An import skipped the files of a partition that one transaction had replaced

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_refuses_the_entries_of_a_partition_that_one_transaction_replaces`

**Found by** two model-run tests of the fix of [Y201](bug-Y201-entries-of-dropped-partition.md).

**Symptom.** After `DETACH`, `RENAME` and `ATTACH` in one transaction, or a drop and a creation beside a row change, import exited with 0 and loaded nothing.

**Cause.** The history compared partitions by name, so it did not record that drop. Import guessed it from the row counts and from the commands, which are those of the whole table.

**Fix.** `TableEditor::drop_partition`, which every removal calls, records it. The `operation` of a replaced partition begins with `DROP PARTITION`, also if both are empty.
One that returns with the same files has no row, and keeps its entries. The guess remains for the history of release 3.

**Rejected.** Separate rows for the two partitions would also change which names a purge follows.

**Cost.** None.
