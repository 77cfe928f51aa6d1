# T131: A newly parsed query fails with 0A000 after a concurrent ADD COLUMN

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_newly_named_statement_runs_or_is_retryable_after_a_new_column`
- Change: If concurrent DDL changes the result columns of a newly parsed statement, it fails with 40001 instead of 0A000 in a transaction block or with a named portal.

**Found by** a model-run test of clients.

**Symptom.** On a replica, `SELECT *` of asyncpg or `pg-cursor` got 0A000 at its first use. In PostgreSQL, Parse locks the table.

**Cause.** The error for changed result columns did not depend on when the statement was parsed.

**Fix.** An unnamed statement of the same transaction gets 40001 (`test_sqlstate_of_result_columns_that_change_between_parse_and_bind`).
So does a named one in the block that parsed it. A later block gets 0A000, as it does in PostgreSQL, because asyncpg discards
a statement only after that error. An unnamed portal outside a block keeps 0A000, since that driver then retries by itself.

**Cost.** None.
