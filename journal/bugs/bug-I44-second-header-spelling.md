# I44: A second header in another spelling or order loads as a row

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_second_header_in_any_order_and_spelling`
- Change: Import refuses a second header in any order or spelling.

**Found by** a model-run test of import and export.

**Symptom.** After `cat a.csv b.csv`, the values of the second file were in the wrong columns.

**Cause.** The raw fields were compared with the names, in order.

**Fix.** `HeaderMatcher` compares normalized names with those of the header and the table, as a set.
Export uses the same class to decide on its mark.

**Cost.** Import and CSV export normalize a row's first value if it has only letters and digits of
the column names.
