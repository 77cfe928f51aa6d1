# T05: DDL in REPEATABLE READ used the old catalog

- State: fixed
- Test: `tests/cluster/test_catalog_freshness.py::test_statements_do_not_resolve_names_in_a_replaced_catalog`
- Change: In REPEATABLE READ, `REVOKE ... ALL TABLES`, `DROP ... IF EXISTS` and `LIKE` use the newest catalog or fail with 40001.

**Found by** a model-run test of recorded histories.

**Symptom.** REVOKE and DROP committed without effect on a newer table, and LIKE copied old columns.

**Cause.** DDL resolved names in the pinned snapshot.

**Fix.** `execute_ddl` uses the newest snapshot, and the transaction refuses to lock a table that differs from
the pinned one.

**Cost.** None.
