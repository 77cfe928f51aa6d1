# N04: ALTER TABLE ONLY changed the partitions

- State: fixed
- Test: `tests/cluster/test_partitions.py::test_refused_change_has_its_sqlstate_and_changes_nothing`

**Found by** a model-run comparison with PostgreSQL.

**Symptom.** `ALTER TABLE ONLY lines DROP COLUMN memo` dropped the values in every partition. PostgreSQL refuses it.

**Cause.** The grammar skipped the keyword.

**Fix.** With `ONLY`, an action must leave the names and the nullability of the columns of a table with partitions unchanged.
Refusing the keyword altogether was rejected: `pg_dump` writes it for defaults and constraints.

| With `ONLY`, on a table with partitions | PostgreSQL 18 | Fenceline |
|---|---|---|
| `ADD`, `DROP`, `RENAME COLUMN` | 42P16 | 42P16 |
| `DROP NOT NULL` | The partitions keep the constraint | 0A000 |
| `SET DEFAULT`, `OWNER TO`, `RENAME TO` | Changes the table alone | The same, since a partition is not a relation |
| `CREATE INDEX` | An invalid index | 0A000; it was 42601 for any table |
| `TRUNCATE` | 42809 | 42809, as before |
| `SELECT`, `UPDATE`, `DELETE`, `MERGE` | No row | 0A000, as before |

**Other clauses without effect**, from a reading of the grammars of DDL, utility statements and COPY, and of the settings:
`CASCADE`, `RESTRICT` and `RESTART IDENTITY` have no object to act on. `CONCURRENTLY`, the order of an index column,
the other `LIKE` options and the arguments of `VACUUM` change no row. `VACUUM FULL` is N19, and `CONCURRENTLY` N18.
`REVOKE ALL ON SCHEMA` left `USAGE`, and so the access to its tables. It now fails with 0A000, like `REVOKE USAGE`.
