# U04: REVOKE ON ALL TABLES missed a table that was renamed during its wait

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_revocation_on_all_tables_covers_tables_that_appear_during_its_wait`
- Change: `GRANT` and `REVOKE` on all tables of a schema cover the tables that are renamed or created while they wait.

**Found by** a model-run review of the code.

**Symptom.** REVOKE succeeded, and the user still read the renamed table.

**Cause.** The names were listed once, before the waits.

**Fix.** `lock_schema_tables` lists again until every table of the schema is locked. A table that is dropped
meanwhile is no longer an error.

**Cost.** None.
