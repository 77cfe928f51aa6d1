# I50: A row above the header is skipped if its text ends with a colon

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_rows_that_resemble_titles`
- Upgrade: If import refuses a padded title such as `Account:,12345,`, put an empty line between it and the header.

**Found by** a model-run test of import and export.

**Symptom.** `Re:,5,` above the header was skipped, with exit status 0.

**Cause.** A colon made a field a label, even in a text column.

**Fix.** A colon decides only in a column that is not text, or in a line that is narrower than the
header. Any other such line is a title only if an empty line separates it from the header, which
sorting a file does not produce.

**Cost.** None.
