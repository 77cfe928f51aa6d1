# I60: Import loaded the subtotals of a spreadsheet

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet`
- Change: Import also refuses a total above its rows, and the subtotal of one row.

**Found by** a model-run test of the operator's tools.

**Symptom.** A sum of 8 became 16 or 24: with a first group of one row, a total above its rows, sums
in ignored columns, or a no-break space in the label.

**Cause.** The rule of I12 needed two rows above a total, summed only loaded columns, and split
labels at ASCII spaces. One missed subtotal spoiled the sums for all later ones.

**Fix.** One row suffices if there is further evidence, ignored columns are summed, and the first
labelled row is also compared with the rows below it. Comparing every labelled row in that way would
refuse large files with a customer such as `Total Gas`.

**Cost.** None.
