# Privileges and catalogs under REPEATABLE READ

Users, grants and definitions were read from the statement's snapshot. Under REPEATABLE READ that is as old as the client chooses, so a dropped superuser kept dropping tables, and `pg_attribute` showed a replaced definition, against P3.

A statement's context now has two positions: `snapshot` for rows, and `latest_snapshot` for users, privileges and name resolution. DDL uses only the second. The same stale value had other sources, none of which needed REPEATABLE READ:

- A write was authorized at Bind or before its wait for a lock. Each such wait now ends with `renew_context`.
- A session learned its user's ID at its first statement. One that stayed idle after its login became whichever user had that name next. The ID now comes from the login.
- `ALTER USER` compared names, not IDs, after its wait for the list of users.

A read that is already bound, or a cursor, continues after a REVOKE, as in PostgreSQL.

## What the catalogs show

| Option | Fault |
|---|---|
| 40001 if any definition changed after the snapshot | The hourly partition job would fail every export and every driver's type query in a long transaction |
| The newest position | `fenceline.tables.row_count` would disagree with `count(*)` in the same statement |
| The newest version of each redefined table, and the snapshot's version of the others | Chosen. The others are exactly those that the transaction can still read |

## Error details

The key of 23505 and of 23514 can come from stored rows, as in `UPDATE t SET a = 1` on the key `(a, b)`. The modules that raise them know no user, so the session removes the detail unless the user has SELECT, as PostgreSQL does. Every other error that can show a stored value requires a column reference, and so SELECT, or ownership of both tables of an exchange.
