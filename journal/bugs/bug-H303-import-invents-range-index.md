# H303: Import gave rows the IDs of other rows, from a pandas `RangeIndex`

- State: fixed
- Test: `tests/cluster/transfer/test_import_writer_metadata.py::test_range_index_must_describe_the_file`

Found by a model-run test. With `partition_cols`, each file has the range of the whole frame, and import numbered each from its start.

**Cause.** It ignored the range's `stop`.

**Fix.** A range whose length is not the file's row count is an error, because the file lacks the values.

**Cost.** Such files are refused.
