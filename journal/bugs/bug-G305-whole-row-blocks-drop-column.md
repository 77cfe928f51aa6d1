# G305: A view of a whole row blocks DROP COLUMN

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[view_rows]`

**Found by** a model-run test.

**Symptom.** A view with `to_json(t)` made `DROP COLUMN` fail with 2BP01, and `CASCADE` dropped the view.

**Cause.** The view depended on each column of that row. In PostgreSQL it depends on the table.

**Fix.** The whole row of a relation records no column. That of a join still does, because its columns are fixed.

**Cost.** A view that exists keeps its dependencies until it is replaced.
