# T11: Transaction modes could change within a savepoint

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_savepoint_fixes_the_transaction_modes`
- Change: `SET TRANSACTION ISOLATION LEVEL` and `READ WRITE` fail with 25001 within a savepoint, as in PostgreSQL.

**Found by** a model-run test of recorded histories.

**Symptom.** After ROLLBACK TO, a READ COMMITTED transaction kept a pinned snapshot. A READ ONLY transaction
could become READ WRITE.

**Cause.** `check_mode_change` ignored savepoints.

**Fix.** It refuses both changes while a savepoint exists.

**Cost.** None.
