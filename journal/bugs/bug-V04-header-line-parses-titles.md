# V04: --header-line parsed the lines that it skips

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_header_line_skips_a_title_with_an_unclosed_quote`

**Found by** a model-run comparison with PostgreSQL and release 2.

**Symptom.** With `--header-line 2`, the title `"Invoices` failed the import, although the option skips lines whatever they hold.

**Cause.** Each pass read records from line 1, and an unclosed quote included the header in the first.

**Fix.** Each pass opens its reader with `open_csv_reader`, which skips those lines unparsed.
