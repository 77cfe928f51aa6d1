# Y203: Dumped roles lost SUPERUSER, and an MD5 verifier became the password

- State: fixed
- Test: `tests/cluster/test_roles.py::test_superuser_accepts_the_options_of_a_dump`, `test_md5_verifier_does_not_become_the_password`

**Found by** a model-run test.

**Cause.** `pg_roles` shows `CREATEROLE` for a superuser, which the grammar refused. Any password that was no SCRAM verifier counted as plain text.

**Fix.** `CREATEDB`, `CREATEROLE`, `REPLICATION` and `BYPASSRLS` are accepted beside `SUPERUSER`, to which they add nothing. An MD5 verifier gets 0A000.

**Cost.** A role that was created with such a verifier keeps it as its password, and needs a new one.
