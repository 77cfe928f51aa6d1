# F416: CREATE OR REPLACE VIEW changes the domain of a column

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]`
- Change: `CREATE OR REPLACE VIEW` refuses to change the domain of a column.

**Found by** a model-run test.

**Symptom.** The replacement succeeded, and `ALTER VIEW` then failed with 0A000 if another view depended on it.

**Cause.** The replacement compared base types, and the check of dependent views also domains.

**Fix.** Both call `have_same_declared_type`.

**Cost.** None.
