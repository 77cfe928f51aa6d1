# pg_dump

## Problem

`pg_dump` 18 sends about 70 different catalog queries, which PostgreSQL's statement log listed. It then reads all tables in one
REPEATABLE READ transaction. Here that transaction fails with 40001 after any exchange (P3), and its catalogs show the newest definitions.

## One position

| Option | Verdict |
|---|---|
| A real lock | A replica has none, and one dump would stop the partition job for hours |
| `PGOPTIONS='-c fenceline.as_of=...'` | The plain command would still fail, and it would need history |
| Recognize `application_name` | P3 would depend on a label |
| `LOCK TABLE ... IN ACCESS SHARE MODE` makes the snapshot a past position | Chosen. It was an error in a read-only transaction, and it asks for exactly that: unchanged definitions |

`pg_dump` lists the tables before it locks them, and that list has the newest definitions. A staging table that was created after the snapshot would
be listed and then not exist. So a transaction that has read no table moves its snapshot to the position of its last catalog query.

Only the named tables keep their definitions: see [V284](bugs/bug-V284-lock-keeps-other-definitions.md).

## Traps

- `pg_dump` reads a table of `relkind = 'p'` only through its partitions. A table with partitions of both `PARTITION OF` and `ADD PARTITION` would
  have lost the rows of the latter without an error. Such a table now shows as one plain table. Listing every partition under a made-up
  name would put 1.08 million rows into `pg_class`.
- Without the indexes of partitions, PostgreSQL leaves each restored key invalid. They get generated names in the catalogs.
- It dumps every schema but `pg_*` and `information_schema`. The schema `fenceline` is now a member of a built-in extension.
- It writes `SET default_table_access_method` from `pg_am`, so the method had to be renamed from `parquet` to `heap`.
