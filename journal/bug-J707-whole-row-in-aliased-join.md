# J707: The whole row of a table in a join with an alias shows a dropped column

- State: partly fixed
- Test: `tests/cluster/test_view_dependencies_on_names.py::test_whole_row_within_an_aliased_join_needs_its_columns`

**Found by** a model-run test.

**Symptom.** `to_json(t)` had the column with the value null. The fix of G305 caused it.

**Cause.** Such a join reads a subquery of the table's former columns.

**Fix.** Such a view depends on all those columns, as before that fix.

**Cost.** `DROP COLUMN` fails with 2BP01 for such a view, unlike in PostgreSQL, and the row lacks added columns.
