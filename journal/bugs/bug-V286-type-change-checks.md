# V286: ALTER COLUMN TYPE left a CHECK violated, or failed for a generated column

- State: fixed
- Test: Not recorded

`n << 15 < 0` holds for the `smallint` 1, but not for the `integer`. That change keeps the stored values, and so validated nothing. It now
reads the columns of those constraints.

A generated column whose domain has a default failed with 42601, because its empty default was converted as an expression.

Two differences from PostgreSQL remain. A default that does not fit the new type fails the change instead of a later `INSERT`. An untyped
literal in a `CHECK` takes the new type, and the rows are validated, where PostgreSQL can fail with 42883.
