# I63: The fixes of I60 to I62 refused ordinary files

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_loads_the_exact_exponents_of_java_and_r`, `tests/cluster/transfer/test_import_row_structure.py::test_loads_a_single_value_that_resembles_a_column_name`, `test_loads_names_that_contain_the_label_of_a_total`

**Found by** a model-run test of the fixes of import and the migration.

**Symptom.** The state `ID` in a file of one column was a second header, Java's `1.25E7` was a
rounded integer, and the vendor `Total Energies` in the second row was a total.

**Cause.** Each rule accepted too little evidence.

**Fix.** A single field must equal the header. An exponent without a plus sign is exact up to 11
digits; one with `E+`, or with a mantissa of five digits, is not. The total of one row has no other
value than its label and sums, or else a first blank and no other number (R84).

Two refusals remain, because the files have two readings. `SAVE,9.99` above `,9.99` is also one row
and its unlabelled total (I60), and `1.2E+7` is also a spreadsheet's rounded 12,345,678. Each error
names the cause and the remedy (`test_keeps_a_row_that_equals_an_unlabelled_total_on_request`).

**Cost.** None.
