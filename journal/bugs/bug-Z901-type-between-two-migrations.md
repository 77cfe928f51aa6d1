# Z901: Behind a pooler, a type from between two migrations was read as the last type

- State: fixed
- Test: `tests/cluster/test_migrated_types.py::test_type_from_another_connection_is_not_read_as_a_later_type`

**Found by** a model-run review of the fix of [H202](bug-H202-type-change-behind-pooler.md), which caused it. No release has it.

**Symptom.** A column went from `integer` to `bigint` to `float8`. A client learned `bigint` on a new server connection. On an older one, which had described `float8`, its 2 was stored as 1e-323.

**Cause.** The process recorded only the types of repeated descriptions, not those of a new Parse.

**Fix.** It records the parameter types of each named statement at Parse. An outdated statement accepts a binary value only if no other recorded type has values of that size.

**Cost.** One hash and one mutex for each Parse of a named statement with inferred parameters. The record is [bounded](bug-P703-wide-statements-fill-type-registry.md). For a text that it lacks, an outdated statement refuses all binary values of a changed type.

**Undetectable, as in PostgreSQL.** A statement that is not outdated, such as one that the pooler parses after the last migration, cannot tell which type its client has learned elsewhere. The manual says to reconnect the clients.
