# R83: Import loaded rounded identifiers whose exponent had no plus sign

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_refuses_a_rounded_identifier`

**Found by** a model-run test of the fix of I63, which caused it. No release has it.

**Symptom.** `3.7828225E14` loaded into `bigint` as 378282250000000.

**Cause.** Any exponent without a plus sign counted as Java's exact notation, up to 15 digits.

**Fix.** That holds only below 12 digits. Longer integers are refused unless all digits are written.

**Cost.** Java's exact `1.25E12` is refused, as it was before I63.
