# I32: `--escape backslash` changes carriage returns, BLOBs and numeric escapes

- State: fixed
- Test: `tests/cluster/transfer/test_import_inputs.py::test_reads_escaped_bytea_as_bytes_or_hexadecimal`

**Found by** a model-run test of the operator's tools.

**Symptom.** `abc\r` lost its carriage return, BLOBs were decoded twice, and `\303` became `303`.

**Cause.** Any carriage return ended a record, decoded bytes went through `bytea`'s input, and an
unknown escape meant its character.

**Fix.** A carriage return is data if any row ends with a line feed alone. `bytea` takes the bytes,
unless they are its hexadecimal form. Other escapes of a letter, a digit or a point are errors,
because MariaDB and COPY read them differently. If every row ends with CRLF, that is the terminator.

**Cost.** None.
