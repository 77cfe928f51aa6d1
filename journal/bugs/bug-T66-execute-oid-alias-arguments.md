# T66: EXECUTE refused implicit casts to regclass and regtype

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_execute_casts_arguments_to_oid_alias_types`

**Found by** a model-run review of recent changes. No release has this regression.

**Symptom.** `EXECUTE p(23)` failed with 42804 for a `regtype` parameter.

**Cause.** The check of T64 used `can_cast`, which omits the casts to OID alias types, since they are bound as function calls.

**Fix.** The check also accepts an integer or `oid` for any alias type, and `text` or `varchar` for `regclass`, as PostgreSQL does.

**Cost.** None.
