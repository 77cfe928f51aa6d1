# T102: After a migration, drivers stored values converted to the old type

- State: fixed
- Test: `tests/cluster/test_migrated_types.py`, `tests/clients/test_drivers.py::test_jdbc_stores_no_value_in_the_type_before_a_migration`

**Found by** a model-run test of the fix of T93.

**Symptom.** After a migration from `date` to `timestamp`, an INSERT stored midnight for 14:30.

**Cause.** An inferred type survives in the prepared statement, and in a driver that has received its description. JDBC's
`SimpleParameterList.setResolvedType` attaches it to the value, and the next Parse declares it. asyncpg encodes binary values in it.

| Option | Result |
|---|---|
| Imitate the lock that PostgreSQL takes at Parse, with scopes, four type states and hashes of retried values (release 2) | T93 to T130: each fix left another order of events. A statement of an earlier transaction kept its types, as in PostgreSQL |
| Take that lock | Not available on replicas, and covers only the transaction of the Parse |
| Fail a transaction when the columns of a table change after its first use | The same gap, and each `ADD COLUMN` would fail open READ COMMITTED transactions |
| End each connection that has an outdated description | Every pool reconnects, and JDBC's retry on its connection fails |
| Never keep an inferred type (chosen) | Needs no transactions, savepoints or distinction of own DDL |

**Fix.** Each new plan infers its types from the declaration, and fails if they differ. Bind and EXECUTE then prepare the text
again. The named statement is never replaced, since it records what the client knows: release 2 replaced it at a Bind of text, and
then read a binary value in the wrong type. A declared type that repeats a description of the same text counts as inferred.
That alone would change `$1 + $2` when only `$2` has another declaration, so a difference counts only if the described
declaration now gives other types too.

A binary COPY names no types, so `DescribedTables` still compares definitions. It lost the savepoint scopes, and now includes
queries of earlier transactions.

**Cost.** A connection that has described a statement hashes the text at each Bind. An outdated statement, or one that repeats a
described type, costs one more lookup in the plan cache. asyncpg reports one `InvalidCachedStatementError` in a transaction
where PostgreSQL would go on with the old type.

**Undetectable, as in PostgreSQL.** A type that the client learned on another connection, as behind a pooler in transaction mode,
looks like a choice of the program. So does one that it declares for another text, one whose description was unused while 1 MiB of others followed, and the
type of a binary COPY that is repeated unchanged after its 40001, unless it came from a Describe ([Z401](bug-Z401-cached-copy-types.md)).

**T131 stays.** asyncpg discards a named statement only after 0A000, so a 40001 would merely precede that error.
