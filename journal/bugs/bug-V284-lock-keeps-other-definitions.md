# V284: LOCK TABLE kept the old definitions of tables that it did not name

- State: fixed
- Test: Not recorded

After `LOCK a IN ACCESS SHARE MODE` in a read-only REPEATABLE READ transaction, a replica returned a column of `b` whose drop it had replayed.
The client had not asked for that, so it broke P3.

**Fix.** Only the named relations, and the sources of named views, keep their definitions. Any other fails with 40001. `pg_dump` locks each table that
it reads. The system catalogs still show the snapshot, because it needs them at one position.

A named table is thus still read with its old definition, as with `AS OF`. PostgreSQL gives the same answer by blocking the change.
