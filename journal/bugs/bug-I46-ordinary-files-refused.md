# I46: Import refuses ordinary files of release 1

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_skips_titles_above_a_text_column`, `test_loads_trailing_delimiters_that_shift_no_field`

**Found by** a model-run test of import and export.

**Symptom.** The titles `Account,12345` and `Invoice`, and rows such as `1,200,y,` or `1, x, y,`,
were refused.

**Cause.** The fixes of I02 and I05 took them for a row, a header and split values.

**Fix.** A key and its value are a title if an empty line follows. The name of a text column is a
header only in the spelling of the table or the header. A value may be split only if the later
fields fit the columns that they would move to, and padding is no evidence. `Acme Ltd,,Page 1` stays
refused, because it is a valid row and skipping it would bring back I02. That entry and I05 now have
upgrade steps.

**Cost.** None.
