# I22: Import commits the truncated output of a pipe

- State: fixed
- Test: `tests/cluster/transfer/test_import_inputs.py::test_refuses_a_pipe_that_ends_inside_a_line`

**Found by** a model-run reading of the documents.

**Symptom.** A writer that failed inside the last value left a shortened row, and no later ones.
Release 1 does not read pipes.

**Cause.** The end of the pipe was the end of the data.

**Fix.** Text from a pipe must end with a line terminator. A reader cannot detect a writer that
fails exactly at a line end, unless the data is compressed or Parquet.

**Cost.** A file without its last line terminator must be named or redirected, not piped.
