# F210: An array that was cast to varchar(n) was not checked

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** A `varchar(2)[]` was stored with 13 characters in a `varchar(10)` column.

**Cause.** `convert_to_string` took the length of the element for that of the array's text.

**Fix.** The text of an array can always exceed the length.

**Cost.** None.
