# T93: A statement prepared during a migration stored a truncated value

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_named_statement_never_runs_with_a_parameter_type_of_a_replaced_column`
- Change: A prepared statement that failed with 40001 because of changed parameter types never runs with the old ones: the retry uses the new types, or fails with 0A000 if its values are binary.

**Found by** a model-run test of clients, in the fix of T62.

**Symptom.** While a transaction replaced a `date` column by a `timestamp`, an INSERT stored midnight: in asyncpg's retry after
T62's 40001, and at once if a Sync followed the Parse, as in psycopg.

**Cause.** The check of the inferred types lasted only until the end of the transaction of the Parse.

**Fix.** For a write, it also lasts from the first execution after a Parse until one has its lock, which covers a retry after a lock timeout.
After one 40001, a statement with binary values fails with the 0A000 that makes asyncpg and JDBC discard it. A statement that first
runs in a later transaction, after the migration's commit, keeps its types, like one that PostgreSQL prepared before the migration.

**Cost.** Inside a transaction, asyncpg reports that 0A000 to the program once.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
