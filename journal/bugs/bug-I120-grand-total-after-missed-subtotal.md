# I120: Import loaded a grand total after a missed subtotal

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_the_totals_of_a_spreadsheet`, `test_refuses_a_grand_total_above_a_numeric_footer`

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

**Second fix.** A footer with a number, such as `Page,1`, still hid the grand total, because only the last row was compared.
Three conditions were deleted:

- A label without other words, in a row with a digit, is refused without any arithmetic. No sum can exclude a total: the rows may be
  filtered, rounded or subtotals. A customer named exactly `Total` now needs `--keep-totals`.
- Every labelled row is compared with the sums that leave out subtotals, not only the last. The feared refusals of I92 did not
  return in its eight files, because each number of the row must match.
- `Result` is a label like `Total`, not a qualifier, and so is German `Ergebnis`. Otherwise a user who removed only the reported
  grand total would load the subtotals. The cost is chance matches: a third row `Lab result` with the ID 3 is the sum of 1 and 2.

Refusing every label with other words would delete the rest of the arithmetic, but also refuse each file with a customer such as
`Total Gas`. A subtotal with an unknown label and all its values, without a grand total, is a valid row for any reader.
