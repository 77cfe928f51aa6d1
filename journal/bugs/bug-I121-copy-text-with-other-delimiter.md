# I121: Import stored the escapes of COPY's text format unless the delimiter was a tab

- State: fixed
- Test: `tests/cluster/transfer/test_import_fidelity.py::test_an_ambiguous_file_needs_the_option_that_the_error_names`, `test_refuses_control_sequences_beside_a_value_in_quotes`

**Found by** a model-run test of clients and import.

**Symptom.** A line feed that `COPY ... (DELIMITER ...)` had written as `\n` was stored as a backslash and a letter.

**Cause.** Detection assumed that only tab-delimited files escape control characters with letters.

**First fix.** Such a sequence made a file without a quoted field ambiguous. But `COPY`'s text format writes the value `"Acme"` as it
is, so one such value, or `""` anywhere, still made the file CSV.

**Fix.** `\n` is the same evidence as `\\`, with any delimiter, and a quoted field is none. That deletes two flags. A doubled quote
shows CSV only if the file is invalid with literal quotes: its header is quoted, or a row would have another width. Deleting that
evidence too was rejected, because it would refuse most CSV files with a JSON column, which have one reading.

**Cost.** A file whose only backslashes may be escapes, as in `C:\temp`, needs
`--escape none`.
