# V148: A change with a subquery found no row after a wait

- State: fixed
- Test: `tests/cluster/test_row_locks.py::test_subquery_selects_a_row_after_a_wait`

`UPDATE t SET ... WHERE id = (SELECT max(id) FROM t)` waited for a transaction that changed that row and inserted a later one.
Its second run read the subquery at the new position, but accepted only the rows of the first run, and so changed nothing.
PostgreSQL and both serial orders change one row. DELETE and FOR UPDATE did the same.

**Fix.** A statement that scans more than one table runs again without that restriction.

**Rejected.** PostgreSQL's result needs two versions of one table in a statement, each with the transaction's pending rows.
