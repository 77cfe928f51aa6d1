# T10: Describe of a prepared statement gave the old columns

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_description_of_a_statement_is_not_outdated`
- Change: Describe of a prepared statement whose columns have changed fails with 0A000, as in PostgreSQL, instead of giving the old columns.

**Found by** a model-run test of clients.

**Symptom.** A replica that had replayed DROP COLUMN still described the column.

**Cause.** Describe sent the columns that Parse had stored.

**Fix.** Describe brings the plan up to date and compares its columns, also through EXECUTE.

**Cost.** Describe of a statement waits for `min_lsn` and `latest` like Parse.
