# T96: After a migration, a named statement of some drivers failed permanently

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_newly_named_statement_does_not_keep_the_types_of_a_cached_plan`

**Found by** a model-run test of the fix of T93, which caused it. No release has it.

**Symptom.** After one 40001, each INSERT of node-postgres, or of psycopg with autocommit, got 0A000 on that connection.

**Cause.** These drivers never prepare a name again.

**Fix.** Bind prepares it again itself, if each parameter with a new type is in text format.
A binary one still gets 0A000 (`test_outdated_statement_refuses_a_binary_parameter`).

**Cost.** One comparison for each Bind. The named statements of one session with equal text can share a plan, and
then become outdated together: each is prepared again or refused, and none stores a value of the old type.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
