# P503: The suggested RESTORE lacks quotes and a schema, and a NOT NULL of a domain is not listed

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_suggested_restore_of_a_partition_has_quotes_and_a_schema`, `tests/cluster/test_roles.py::test_metadata_has_the_not_null_constraint_of_a_domain`

**Found by** a model-run test of the fixes of K308 and Y204.

**Symptom.** The statement in the error of K308 failed for a quoted name or another schema. `check_constraints` had no row for the `NOT NULL` of a domain.

**Cause.** The message had the bare names, and the view read only `pg_constraint`.

**Fix.** The message quotes and qualifies the names, and the view adds a row for each such domain.

**Cost.** The name of that row can be wrong; see [P602](bug-P602-name-of-a-domain-not-null.md).
