# V142: Sequence functions ran for other rows than in PostgreSQL

- State: fixed
- Test: `tests/cluster/test_sequences.py::test_currval_does_not_return_the_value_of_another_row`, `tests/cluster/statement_scripts/sequences.sql`

DuckDB computes a select list before ORDER BY and LIMIT, one call at a time for up to 2,048 rows, and drops unread columns.

| Statement | Was | Now |
|---|---|---|
| `SELECT nextval(..) ... ORDER BY day` | Numbered in scan order | Sorted in a subquery first |
| `SELECT setval(.., id) ... ORDER BY id DESC LIMIT 1` | One commit for each row, and the last scanned value | Limited in that subquery |
| `WITH s AS (SELECT setval(..)) SELECT count(*) FROM s` | Not called | Kept, as calls that take locks are |
| `SELECT nextval(..), currval(..)` of three rows | `currval` was the third value in each row | 0A000 |

**Rejected.** Evaluating one row at a time needs another vector size in DuckDB. The refusal is decided at run time, because
a refusal by syntax would also hit the usual statements of one row. Rows that OFFSET skips take no value, unlike in PostgreSQL.
Where the LIMIT cannot precede the calls, as with a locking clause or WITH TIES, the query gets 0A000.
