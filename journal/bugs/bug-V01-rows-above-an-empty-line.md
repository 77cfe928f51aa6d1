# V01: Import skipped rows above an empty line as titles

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_an_empty_line_does_not_turn_complete_rows_into_titles`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** Twenty rows such as `Bob,,`, an empty line, a header and more rows loaded without the twenty. Release 2 refused the file.

**Cause.** [The rule of the empty line](../import-caveats.md) replaced two checks, but did not include them: a padded text is no title if
the file has rows of that shape, or more than five such lines.

**Fix.** All three apply. Refusing every padded text would need no sample, but it is how a spreadsheet saves each title.
