# I09: The text of `--null` decides the notation

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_null_text_does_not_decide_the_notation`
- Change: The text of `--null` no longer decides a file's decimal separator or date order.

**Found by** a model-run test of import, export and the tools.

**Symptom.** With `--null .`, the ambiguous `1,234` loaded as 1234.

**Cause.** The scan for a deciding value did not skip NULLs.

**Fix.** It uses `is_null_field`, as the conversion does.

**Cost.** None.
