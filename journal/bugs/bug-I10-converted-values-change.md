# I10: Parquet floats and quoted `bytea` change on import

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_keeps_a_parquet_value_of_another_type`
- Change: Import keeps a Parquet float that its column can hold exactly, and the whitespace of a `bytea` value.
- Upgrade: Write a Parquet column for `bytea` as binary, not as strings such as `\x00ff`.

**Found by** a model-run test of import, export and the tools.

**Symptom.** FLOAT 1234567.25 became 1234567.20, and the `bytea` `""` became NULL.

**Cause.** Floats were converted through their shortest text, strings through `bytea`'s escapes, and
CSV treated `bytea` like a number.

**Fix.** A float keeps its exact value if the scale holds it, and FLOAT widens to `double precision`
exactly. Always using the exact value was rejected: 19.99 would become 19.989999999999998437.
`bytea` follows the rules of text in CSV. A Parquet string with a backslash has two readings, and is
refused.

**Cost.** None.
