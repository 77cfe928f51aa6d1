# Q12: The actions of one ALTER TABLE run in another order

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[alter_table_order]`
- Change: The actions of one `ALTER TABLE` run in PostgreSQL's order: drops, then `ADD COLUMN`, then `SET DEFAULT`.
- Upgrade: Use two statements to add a column and then drop its default or its `NOT NULL`.

**Found by** a model-run test of storage.

**Symptom.** `SET DEFAULT 5, DROP DEFAULT` left no default, and `ADD COLUMN IF NOT EXISTS a, DROP COLUMN a` no
column.

**Cause.** Actions ran in textual order. PostgreSQL runs drops, then ADD COLUMN, then the rest.

**Fix.** A stable sort by those passes. No action moves across a partition action, because an exchange depends
on the columns.

**Cost.** None.
