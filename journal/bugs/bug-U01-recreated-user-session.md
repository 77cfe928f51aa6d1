# U01: A dropped user's unused session became the next user of that name

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_session_without_a_statement_does_not_become_a_recreated_user`
- Change: A dropped user's unused connection no longer becomes the next user of that name.

**Found by** a model-run test of recorded histories.

**Symptom.** The session became a superuser without knowing the new password.

**Cause.** The name was bound to an ID at the first statement.

**Fix.** The login passes the ID to the session, and `update_authorization` compares it.

**Cost.** None.
