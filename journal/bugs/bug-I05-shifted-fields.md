# I05: Import shifts the fields of an overlong row

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_row_with_shifted_fields`
- Change: Import refuses a row with an unquoted delimiter in a value, also if its last field is empty.
- Upgrade: If import refuses a file whose rows end with a delimiter, add one to the header too.

**Found by** a model-run test of import, export and the tools.

**Symptom.** `2,1,234.50,` loaded as 1.00 and 234.50.

**Cause.** Empty fields beyond the header were always accepted.

**Fix.** They are accepted only if all rows are equally wide, and one has no adjacent fields that
read as one value. Refusing them all would have refused the files of writers that end every row with
a delimiter.

**Cost.** One more pass over a file with trailing delimiters.
