# H202: Behind PgBouncer 1.21 or later, a binary parameter fails with 0A000 after a type change if values of both types can have the same size, as from `bigint` to `numeric`

- State: partly fixed
- Test: `tests/faults/test_open_bugs.py::test_statement_that_is_described_again_accepts_a_type_of_the_same_size`
- Priority: 3
- Workaround: Run `RECONNECT` in PgBouncer after the migration, and reconnect the clients.

Found by a model-run test with PgBouncer 1.24.1 and asyncpg. After `integer` becomes `bigint`, every client of that server connection gets 0A000, also one
that prepares and describes the statement again. No value is wrong.

**Cause.** The pooler never repeats the Parse, and a named statement keeps the types that its client knows ([T102](bug-T102-jdbc-retry-declares-old-type.md)).

**Fix.** A Describe of an outdated named statement returns the current types, if no type that the parameter has had in this process has values of the same size.
The pooler's other clients still encode the former ones, and Bind tells them apart by that size. An old client gets one 0A000, describes again, and continues.
This covers `integer` to `bigint` or `numeric`, `date` to `timestamp`, and `varchar` to `text`.

**Failed attempt.** Describing every new type, and refusing ambiguous values only at Bind, caused [Y601](bug-Y601-reverted-type-change.md). Recording only the types of such a Describe caused [Z901](bug-Z901-type-between-two-migrations.md).

**Rejected.** Ending the server connection would let the other clients' values be misread on the next one. Converting from the former type, as PostgreSQL does, truncates a `timestamp` to a `date`.

**Cost.** Describe of a named statement with inferred parameters now checks its plan. The process keeps up to 8 MiB of such types.

**Open.** If a former type has values of the same size, as `bigint` and `float8` do, the bytes do not show which one a client used. The error stays, since accepting them would store wrong values.

**Test.** `tests/cluster/test_migrated_types.py::test_statement_that_is_described_again_accepts_the_described_type`. It sends a pooler's messages.
