# I04: Import commits a prefix of a truncated file

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_refuses_a_file_that_is_rewritten`
- Change: Import fails and changes nothing if a file is modified while it runs.

**Found by** a model-run test of import, export and the tools.

**Symptom.** `> january.csv` during `import --partition` left 600,000 of 3,000,000 rows.

**Cause.** Any short read counted as the end of the file.

**Fix.** `InputFile` records the size and the modification time when the files are listed, and
compares them after the last read. That covers Parquet, compressed files, directories and a
redirected standard input. All passes read one descriptor, so a rename cannot mix two files. A
writer that pauses for the whole import cannot be detected.

**Cost.** None.
