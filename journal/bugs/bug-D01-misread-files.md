# D01: Import misreads MariaDB's CSV, Parquet timestamps and Hive paths

- State: fixed
- Test: `tests/cluster/transfer/test_import_fidelity.py::test_imports_exactly_what_was_exported`

**Found by** a model-run test of release 1.

**Symptom.** Backslash escapes, time zones, INT96 and partition directories gave other values, and
blank rows did not survive export and import.

**Cause.** Import assumed RFC 4180, and ignored the writer's metadata and the path.

**Fix.** Dialect detection, the mark of an exported file, `parquet_metadata` and `path_columns` fix
these. The original files were imported again to confirm it.

**Cost.** Up to two more passes over a CSV file.
