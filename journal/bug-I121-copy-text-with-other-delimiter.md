# I121: Import stored the escapes of COPY's text format unless the delimiter was a tab

- State: partly fixed
- Test: `tests/cluster/transfer/test_import_fidelity.py::test_an_ambiguous_file_needs_the_option_that_the_error_names`, `test_refuses_control_sequences_beside_a_value_in_quotes` (expected failure)

**Found by** a model-run test of clients and import.

**Symptom.** A line feed that `COPY ... (DELIMITER ...)` had written as `\n` was stored as a backslash and a letter.

**Cause.** Detection assumed that only tab-delimited files escape control characters with letters.

**Fix.** Such a sequence makes any file without a quoted field ambiguous, unless other text excludes escapes.

A file with a value in quotes, or with `""`, still counts as CSV unless `--quote none` excludes the first. Its bytes equal those of an
ordinary CSV file with `C:\temp`, so only refusing every such file would detect it.

**Cost.** A file without quoted fields whose only backslashes precede one of `bfnrtv`, as in `C:\temp`, needs
`--escape none`.
