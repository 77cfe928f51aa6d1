# I91: Import loaded totals with punctuation or a rounding difference

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet`

**Found by** a model-run test of clients.

**Symptom.** `Total(EUR)`, `TOTAL.`, `Subtotals` and `GrandTotal` loaded as rows, and so did `Total
due` if it was one cent off.

**Cause.** Labels were split at four characters only, and one with other words needed the exact sum.

**Fix.** More separators and words count. A labelled row that is the first to lack a value may
differ from the sum by 0.1%. No list of labels is complete: a total with an unknown label and all
its values is indistinguishable from a row.

**Cost.** None.
