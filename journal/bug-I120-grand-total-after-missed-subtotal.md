# I120: Import loaded a grand total after a missed subtotal

- State: partly fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet`

**Found by** a model-run test of clients and import.

**Symptom.** Amounts of 65.00 became 130 to 195 with a last row `Total due` below a missed subtotal, with `Total,
USD`, or with subtotals named `Result`.

**Cause.** The fix of I92 compared only labels without other words with the unlabelled rows, and no longer split
words at commas and equals signs. Subtotals with an unknown label count as rows.

**Fix.** The last row is a total if it has a label and each of its numbers is the sum of the unlabelled rows,
or if its label has no other word and each number is half the sum of all rows. One comparison for each file keeps
the false refusals of I92 away. Commas and equals signs split words again.

A test of that fix found three more forms. A footer without numbers is now skipped, a number may repeat the previous row's, as a year
does, and `Total Result` is a label without other words.

**Cost.** A last row that matches by chance needs `--keep-totals`.

**Remaining.** A footer with a number, such as `Page,1,1`, hides such a grand total
(`test_refuses_a_grand_total_above_a_numeric_footer`). It cannot be told from a row.
