# F808: An export of a former version had wrong values

- State: fixed
- Test: `tests/cluster/transfer/test_export_history.py::test_export_of_a_former_version_has_its_columns`

Found by a model-run test. With `fenceline.as_of`, Parquet had one column's values under another's name, and `--spreadsheet` aborted.

**Cause.** Export decoded the former rows with the columns in the catalogs, which are today's.

**Fix.** With that setting, it takes the names from the header of a `COPY`, which omits the generated columns of that time, and the types from the description of a `SELECT`. Enums are read as text, because their type may no longer exist.

**Cost.** A second, short connection for such an export.
