# T102: JDBC's retry with generated keys uses the type of a replaced column

- State: open
- Test: `tests/clients/test_drivers.py::test_jdbc_retry_with_generated_keys_uses_the_migrated_type`
- Known issue: If a JDBC `INSERT` with generated keys gets 40001 because a migration replaced a column, executing it again can convert the value to the old type, such as a timestamp to midnight. Set the parameters again before a retry.

**Found by** a model-run test of the fix of T93.

**Symptom.** After a migration from `date` to `timestamp`, the retry stored midnight for 14:30. So did a batch, which was not
compared with PostgreSQL.

**Cause.** The changed result columns give 0A000. JDBC then parses again and apparently declares the type of its earlier
Describe; this was not traced. In PostgreSQL, the first Parse waits for the migration.

**Fix.** None was tried. The server cannot tell that type from one that the program declared, so Parse would have to take locks.

**Cost.** None.
