# F213: An UPDATE computed unrelated generated columns again

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** After a generated column got more fraction digits, an update of another column changed its value.

**Cause.** Every row change evaluated every generation expression.

**Fix.** An update keeps the stored value unless it assigns a column that the expression reads. The new row otherwise
has NULL there, and the expression fills only NULLs, which serves `ON CONFLICT` and `MERGE` too. Each action of a
`MERGE` decides by itself, whereas PostgreSQL combines the assignments of all actions.

**Cost.** None.
