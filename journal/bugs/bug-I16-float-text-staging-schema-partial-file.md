# I16: Exponents in text, the staging schema, and a partial file

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_export_deletes_its_temporary_file_on_a_signal`
- Change: A whole Parquet float loads into a text column without an exponent, `--partition` stages in the table's schema, and an interrupted export deletes its partial file.

**Found by** a model-run test of import, export and the tools.

**Symptom.** 4111111111111111 became `4.111111111111111e+15`; the staging table was created in the
first schema of `search_path`; Ctrl-C left a `.partial` file.

**Cause.** The float's shortest text was used, the schema was taken from the argument, and no signal
handler existed.

**Fix.** `format_exact_float` writes all digits, the schema comes from the catalog, and
`TerminationGuard` deletes the file. SIGKILL still leaves it.

**Cost.** None.
