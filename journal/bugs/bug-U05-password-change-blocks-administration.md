# U05: An open password change blocked all administration

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_open_password_change_does_not_block_administration`
- Change: An ordinary user's open password change no longer blocks the administration of users and schemas.

**Found by** a model-run test of clients.

**Symptom.** CREATE SCHEMA, DROP USER and ALTER USER waited for the open transaction, so its user could not be
locked out.

**Cause.** One lock covers all users and schemas, and any user could hold it.

**Fix.** `lock_timeout` alone (W03) would still let that user block everyone. The change of an ordinary user
is now kept in the transaction, follows its savepoints, and takes the lock only within the commit. No
statement can read a verifier, so nothing observes the delay.

**Cost.** A conflict of that change is reported at COMMIT.
