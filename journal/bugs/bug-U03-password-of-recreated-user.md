# U03: A dropped user's waiting ALTER USER set the recreated user's password

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_waiting_statement_does_not_act_as_a_recreated_user`
- Change: A dropped user's waiting `ALTER USER` no longer sets the password of a new user of that name.

**Found by** a model-run test of clients.

**Symptom.** The chosen password logged in as the new superuser.

**Cause.** The own role was recognized by name, before the wait.

**Fix.** The ID is compared after the wait, also for the deferred change of U05.

**Cost.** None.
