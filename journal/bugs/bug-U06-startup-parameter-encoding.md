# U06: A start-up parameter could store invalid UTF-8

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_startup_parameter_must_be_valid_text`
- Change: A start-up parameter that is not UTF-8 fails the login with 22021.

**Found by** a model-run test of clients.

**Symptom.** A user copied its `search_path` into a table, which failed others' queries.

**Cause.** Start-up parameters were not validated.

**Fix.** `Session::set_parameter` validates names and values. `application_name` replaces such bytes, and
stays accepted.

**Cost.** None.
