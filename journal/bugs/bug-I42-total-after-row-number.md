# I42: A total loads after a row number, with `--null`, or with the sum 0

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_total_with_a_row_number_null_text_or_zero_sum`
- Change: Import refuses a total row also after pandas' row number, with `--null`, and if the sum is 0.

**Found by** a model-run test of import and export.

**Symptom.** `2,Total,4.0` and `NULL,4.0` doubled the sum.

**Cause.** Only the first field of the file was examined, only blank fields counted as missing, and
the tolerance was relative to the sum.

**Fix.** The rule also applies from the first loaded field, and the text of `--null` is a missing
value. The tolerance is relative to the sum of the absolute values.

**Cost.** None.
