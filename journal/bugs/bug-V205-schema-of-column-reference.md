# V205: A column reference ignored its schema, and DELETE removed every row

- State: fixed
- Test: `tests/cluster/statement_scripts/qualified_columns.sql`, `tests/cluster/test_feature_combinations.py::test_view_does_not_depend_on_the_schemas_of_columns`

The parser read `schema.table.column` as `table.column`. In `DELETE FROM live.t WHERE EXISTS (SELECT FROM archive.t WHERE
archive.t.id = live.t.id)`, both sides were the inner table, so the condition held for each row.

**Fix.** Such a reference skips aliases, WITH queries and the tables of other schemas. The first fix knew only the schemas that the
statement names, and so accepted `DELETE FROM t WHERE other.t.id = 2`. Each resolved relation now has its schema.

A view stores its references without the schema, because a renamed table keeps its name only as an alias. That also makes its dump
valid after a rename. A view whose meaning depends on the schema is refused.
