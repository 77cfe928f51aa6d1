# V221: An import recorded its files for a table that had been replaced

- State: fixed
- Test: `tests/cluster/transfer/test_import_objects.py::test_refuses_a_table_that_is_replaced_between_batches`

An import from S3 resolved the table's OID once, but each batch copied by name. After a swap of names, rows went into the new table and
their entries to the former one. The command succeeded, and its next run loaded those files again.

**Fix.** Each batch compares the OID after its COPY, which has locked the table, and fails if it differs. Following the name instead
would report success for a table that lacks the earlier batches.
