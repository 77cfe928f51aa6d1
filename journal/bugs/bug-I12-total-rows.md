# I12: A total row loads as data

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_total_row_in_a_table_without_a_key`
- Change: Import refuses total and subtotal rows, also in a table without a primary key.
- Upgrade: Pass `--keep-totals` to load a row that import takes for a total.

**Found by** a model-run test of import, export and the tools.

**Symptom.** `,Total,11.00` doubled the sum.

**Cause.** Only NOT NULL refused such a row.

**Fix.** `find_total_line` combines a label, a missing value and the sums of the rows above. A label
alone would refuse a company named Total. Export marks a file with such a row, so it still imports
without options.

**Cost.** One more pass, on one thread, over a file in which a row starts with an empty field or a
label.
With the other checks of row structure, for 3 million rows whose first column is text (two runs each,
on a loaded machine): import takes 2.9 to 3.5 s of CPU instead of 2.3 to 2.7 s, and a CSV export 1.4 to
1.8 s instead of 0.6 s. Export does not parse a line that starts with an integer.
