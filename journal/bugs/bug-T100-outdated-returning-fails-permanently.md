# T100: After a migration, a named INSERT ... RETURNING * failed permanently

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_newly_named_statement_does_not_keep_the_types_of_a_cached_plan`

**Found by** a model-run test of the fix of T96. The fix of T93 caused it. No release has it.

**Symptom.** After one 40001, psycopg and node-postgres got 0A000 for each execution on that connection.

**Cause.** Bind did not replace an outdated statement whose result columns had changed.

**Fix.** The replacement keeps the old description, so the existing check applies: the client must describe the portal.

**Cost.** None.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
