# I20: A repeated header loads as a row

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_repeated_header`
- Change: Import refuses a line that repeats the header, as in concatenated files.

**Found by** a model-run reading of the CSV reader.

**Symptom.** `cat a.csv b.csv` gave a row of column names in a table of text columns.

**Cause.** Only a type error refused that line.

**Fix.** A row of several fields that equal the header is an error. Export marks a file with such a
row.

**Cost.** None.
