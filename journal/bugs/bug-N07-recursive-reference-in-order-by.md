# N07: A recursive query that names itself in ORDER BY closed the connection

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[recursive_queries]`

**Cause.** The binder counted the references before it bound `ORDER BY`, `LIMIT` and `OFFSET`. The query thus counted as
not recursive, and the printer looked up a name that it had not yet defined.

**Fix.** The count includes those clauses, which gives PostgreSQL's 0A000. The other positions that PostgreSQL forbids
were answered: a subquery in an expression, the nullable side of a join, `EXCEPT` and aggregates. They now give 42P19.

**Cost.** Those forms no longer run.
