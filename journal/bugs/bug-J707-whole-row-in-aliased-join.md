# J707: The whole row of a table in a join with an alias shows a dropped column

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[rows_in_joins]`

**Found by** a model-run test.

**Symptom.** `to_json(t)` had a dropped column with the value null, and lacked added ones. The fixes of F402 and G305
caused it.

**Cause.** Such a join read a subquery of the table's former columns, which fixed the table instead of the join.

**Fix.** That subquery is used only if the join's list of columns can matter: it has column aliases, or its whole row
may be read. This also repairs stored views. If the table's whole row is read as well, `CREATE VIEW` replaces the join by
a subquery of the columns that the query reads, and the table stays in it as it is.

**Failed attempt.** A dependency on all former columns blocked `DROP COLUMN`, and did not show added columns.

**Cost.** `pg_get_viewdef` shows that subquery. The replacement fails with 0A000 for a read column without a unique name,
and for a lateral join in a correlated subquery. A view of an earlier release that has both properties keeps the former
columns until it is replaced.
