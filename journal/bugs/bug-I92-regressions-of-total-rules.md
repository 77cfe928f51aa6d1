# I92: The fixes of I90 and I91 misjudged ordinary files

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_loads_names_that_contain_the_label_of_a_total`, `test_refuses_the_totals_of_a_spreadsheet`

**Found by** a model-run test of the fixes of the operator's tools.

**Symptom.** Rows of a customer `Total Gas`, or with the address `suma.rao@example.com`, were
refused. Such a customer also hid a total above the rows.

**Cause.** Each labelled row was compared with the same sum. The 0.1% applied to the sum of absolute
values. A period split words. The first labelled row was compared only with unlabelled ones.

**Fix.** Only a label without other words is compared with the unlabelled rows above it, the
tolerance is relative to the sum, and only a final period is ignored. The first labelled row is also
compared with all others.

**Cost.** None.
