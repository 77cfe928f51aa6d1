# I62: Import lost or doubled the rows of concatenated or linked files

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_refuses_concatenated_parquet_files`, `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_file_that_a_symbolic_link_includes_twice`, `test_refuses_concatenated_files_of_one_column_or_without_a_header`
- Change: Import refuses concatenated files, and a file that a symbolic link includes twice.

**Found by** a model-run test of the operator's tools.

**Symptom.** `cat a.parquet b.parquet` loaded only the first file. A directory with a link to its
own subdirectory loaded rows twice. Concatenated CSV files loaded a second header of one column, or
a byte order mark, as a value.

**Cause.** The last footer was applied to the first file's pages. The listing followed links. The
check for a second header needed two fields, and nothing else looked for a byte order mark.

**Fix.** Each is an error. Import searches the bytes between the last page and the footer for the
boundary of two files, and compares canonical paths. Export marks a file whose values resemble the
CSV cases.

**Cost.** None.
