# Q66: FOR UPDATE is refused before LIMIT, or beside a function or WITH query

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[merges]`
- Change: `FOR UPDATE` can precede `LIMIT`, and needs no `OF` if the other `FROM` items are functions or `WITH` queries.

**Found by** a model-run test of clients.

**Symptom.** 0A000 for these forms and for a MERGE whose only action is DO NOTHING. The docs listed none of
them.

**Cause.** The parser refused a limit after the clause, and the binder counted every FROM item as a table.

**Fix.** The limit is parsed in both positions, and the clause skips functions and WITH queries. Such a MERGE
has no effect, so it stays refused and is listed as unsupported.

**Cost.** None.
