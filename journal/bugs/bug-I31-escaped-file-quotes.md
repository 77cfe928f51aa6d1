# I31: `--escape backslash` strips quotes and merges rows

- State: fixed
- Test: `tests/cluster/transfer/test_import_inputs.py::test_refuses_ambiguous_columns_without_names`

**Found by** a model-run test of the operator's tools.

**Symptom.** COPY's text format with the delimiter `|` loaded 3 of 5 rows.

**Cause.** Quoting was assumed for every delimiter but the tab.

**Fix.** Only a quoted header or an escaped quote shows quoting. Otherwise a field that starts with
a quote needs `--quote`.

**Cost.** None.
