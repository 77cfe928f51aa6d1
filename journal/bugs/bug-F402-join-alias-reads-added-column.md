# F402: A view with column aliases on a join reads an added column

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[join_aliases]`
- Change: A view with column aliases on a join keeps its columns after `ADD COLUMN` and `DROP COLUMN`.

**Found by** a model-run test.

**Symptom.** With `(a JOIN b USING (id)) AS j (id, name, total)`, `j.total` returned a new column of `a`, also to a user
who could read only the view.

**Cause.** The aliases are positional, and the join had all present columns of its tables.

**Fix.** Once the columns of a table in an aliased join differ from those that the view recorded, `format_view_query`
writes the table as a subquery with exactly the recorded ones. A column that the view does not read is NULL there, so it
may be dropped. Format 3 has that record too, so existing views are repaired.

**Rejected.** Storing the columns of each join would not have repaired existing views.

**Cost.** Such a view shows the subquery in `pg_get_viewdef`.
