# I49: A Parquet FLOAT loads as another number than in release 1

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_keeps_a_parquet_value_of_another_type`
- Upgrade: A Parquet `FLOAT` now loads with its exact value if the column holds it: 19.99 is 19.989999771118164 in `double precision`, and 600000.1 is 600000.125 in `numeric(12,4)`. Write such a column as `DOUBLE` or `DECIMAL`, or load it into `real`.

**Found by** a model-run test of import and export.

**Symptom.** After a repeated import, `amount = 19.99` no longer matched.

**Cause.** The fix of I10 changed this deliberately, but gave no upgrade step, and the docs stated
the rule only for `numeric`.

**Fix.** The upgrade step and the rule are documented; the code is unchanged. The file holds
600000.125 whether its writer meant that or 600000.1, so the shortest text would change exact values
again, as in I10.

**Cost.** None.
