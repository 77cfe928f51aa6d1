# Views

## Problem

Billing schemas and dbt need views. The binder could already bind a system view's text in place, but stored text changes its meaning
after a rename, an added column, or under another `search_path`. PostgreSQL avoids that by storing a bound tree, and printing it for
`pg_get_viewdef`.

## What a view stores

| Option | Verdict |
|---|---|
| The bound tree | Every node kind becomes a stored format, and needs a second printer for PostgreSQL's syntax. The one for DuckDB has 3,700 lines. Not built |
| Text that DDL rewrites, as for the sequences in defaults | Each rename locks and rewrites all dependent views, and `RESTORE` renames columns without saying so. Not built |
| Text with placeholders | Chosen |

At creation, the binder records where the text names a relation or has a `*`. Each `*` is expanded, and each FROM item becomes `$n`, with
the table's ID and the IDs and names of its columns. To use the view, `$n` becomes the table's present name. If its columns have changed,
it also gets a list of column aliases: a read column has its former name, and any other one a name that the text does not contain. That
one rule covers `USING`, `NATURAL`, correlated references and `ORDER BY`, which qualifying each column would not.

`CREATE VIEW` binds its own result again, and compares both bound trees. So a `*` that cannot be expanded is refused, not stored wrongly.
`pg_get_viewdef` returns the same text that statements bind, so a dump cannot differ from the view.

The cost is the look after a rename: `FROM t t(old_name, b)`, where PostgreSQL prints `new_name AS old_name`.

## Finding dependents

Loading every definition, as the drop of a sequence does, would cost the partition job 9,000 loads for each `DROP TABLE`. A list of views in
the table's definition would make `CREATE VIEW` a change of the table, which fails its REPEATABLE READ readers. So the log entry of a view
lists its relations, and a snapshot indexes the entries that have such a list.

One check after each DDL statement compares the dependent views with the changed tables. It needs no code in `DROP COLUMN`, `DROP SCHEMA`,
`ATTACH PARTITION` or `ALTER COLUMN TYPE`. `RESTORE` also compares names, because a restore from another table can reuse a column ID.

## Lookups

Merging a view in the binder would have changed what `GROUP BY` accepts, and made a computed column non-NULL after an outer join. The
lookup compiler therefore merges a copy of the bound tree. DuckDB gets the subquery, and pushes the conditions down itself.

A wrong answer was avoided by reading: `find_required_values` took any FROM item with a `relation` for a system view, so a view that renames a
column of `fenceline.partitions` to `table_name` would have pruned by the wrong column.

## History

`AS OF` a view reads the view and its tables at that position. A grant on today's view would then also expose what an earlier, wider query
showed, so a replaced query is readable only by the owner.
