# I03: Import merges rows at a stray quote

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_does_not_merge_rows_between_two_quotes`
- Change: Import refuses a quoted field whose lines would also be rows, until `--quote` decides.
- Upgrade: Pass `--quote double` if a multi-line value really resembles rows of its file.

**Found by** a model-run test of import, export and the tools.

**Symptom.** A tab-separated file with a memo that starts with a quote loaded 200 of 1,000 rows.

**Cause.** Everything up to the next quote became one field. Refusing text after the closing quote
covers `27" monitor`, but not a value that ends in `27"`.

**Fix.** `may_be_merged_rows` refuses a record whose lines each have the record's width and
plausible values. Export marks a file with such a value, so it still imports without options. In a
comma-delimited file for a table of only text columns, two such lines follow RFC 4180, because
addresses have that shape.

**Cost.** None.
