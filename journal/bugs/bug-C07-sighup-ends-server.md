# C07: SIGHUP ended the server

- State: fixed
- Test: `tests/cluster/test_certificate_reload.py::test_sighup_without_a_certificate_keeps_the_server_running`

**Found by** a model-run test after release 1.

**Symptom.** The server ended, and systemd did not restart it.

**Cause.** The signal had its default action.

**Fix.** It reloads the certificate, and keeps the old one if the new pair is invalid. The original
reproduction, which fails on release 1, passes.

**Cost.** None.
