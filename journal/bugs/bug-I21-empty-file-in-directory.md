# I21: Import skips the empty file of a failed export in a directory

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_an_empty_data_file_in_a_directory`

**Found by** a model-run reading of the directory input.

**Symptom.** `import --partition` of a directory with a 0-byte `west.csv` replaced the partition
with the other files. Release 1 does not read directories.

**Cause.** Every empty file counted as a placeholder.

**Fix.** Only one without an extension, or with Spark's prefix `part-`, does. Any other lacks its
header, as when it is named directly.

**Cost.** None.
