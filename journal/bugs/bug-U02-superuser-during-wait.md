# U02: A waiting statement or a bound portal kept a revoked SUPERUSER

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_statement_is_authorized_after_its_wait_for_a_new_name`
- Change: A statement that waits for a lock, or is bound and executed later, no longer keeps a revoked `SUPERUSER` or `CREATE`.

**Found by** a model-run test of recorded histories.

**Symptom.** A DELETE removed a row that was written after NOSUPERUSER or DROP USER.

**Cause.** A wait renewed the snapshot, but not the authorization.

**Fix.** `renew_context` renews both after each wait. DDL can wait again after a check, for a second table or
a new name, so it also renews at its end: it fails with 40001 if SUPERUSER was revoked meanwhile, and CREATE
TABLE checks the schema again.

**Cost.** None.
