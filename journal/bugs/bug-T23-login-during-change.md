# T23: A login could complete after NOLOGIN or a new password

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_login_fails_if_its_user_changes_during_the_exchange`
- Change: A login fails if its user loses `LOGIN` or gets another password during the exchange.

**Found by** a model-run review of the code.

**Symptom.** A client that delayed its last SCRAM message, by up to 30 s, got a session after NOLOGIN.

**Cause.** The user was read only before the exchange.

**Fix.** It is read again afterwards, and must have the same ID and verifier.

**Cost.** None.
