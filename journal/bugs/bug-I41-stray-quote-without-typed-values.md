# I41: A stray quote merges rows that have no typed values

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_does_not_merge_rows_without_typed_values`
- Change: Import detects a stray quote also with `--null`, in a file of one column, and in two adjacent rows of text.
- Upgrade: Pass `--quote double` for a file of one column whose values have several lines.

**Found by** a model-run test of import and export.

**Symptom.** With `--null None`, 2 of 5 rows loaded, with exit status 0.

**Cause.** `may_be_merged_rows` took the text of `--null` for prose, and exempted files of one
column and all records of two lines of text.

**Fix.** The text of `--null` is a missing value, and the exemption for one column is removed. Two
lines of text are exempt only with a comma and a space, as in an address. Export marks the files
that this affects.

**Cost.** None.
