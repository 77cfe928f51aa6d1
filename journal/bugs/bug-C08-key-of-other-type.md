# C08: A certificate with a key of another type crashed the start

- State: fixed
- Test: `tests/cluster/test_certificate_reload.py::test_refuses_a_key_of_another_algorithm_and_names_both_files`

**Found by** a model-run test of release 1.

**Symptom.** SIGSEGV with an RSA certificate and an EC key.

**Cause.** OpenSSL keeps a certificate for each key type, and the server used the null one of the
key's type.

**Fix.** The server checks that the key matches, and names both files.

**Cost.** None.
