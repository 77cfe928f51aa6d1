# T102: JDBC's retry with generated keys uses the type of a replaced column

- State: partly fixed
- Test: `tests/clients/test_drivers.py::test_jdbc_retry_with_generated_keys_uses_the_migrated_type`
- Change: After a 40001 caused by a replaced column, JDBC's retry of a statement with generated keys stores its values with the new type. It could convert a timestamp to midnight.

**Found by** a model-run test of the fix of T93.

**Symptom.** After a migration from `date` to `timestamp`, the retry stored midnight for 14:30. In PostgreSQL the first Parse
waits for the migration, and the first attempt stores 14:30.

**Cause.** JDBC sends a timestamp as text without a type, and `SimpleParameterList.setResolvedType` attaches the described type to it
until the program sets it again. When the driver discards its statements, as after the 0A000 for changed result columns, its next Parse declares that type.

**Fix.** A connection keeps hashes of the text values that it bound to inferred parameters of an outdated statement. If a Bind
has the same SQL, position, type and bytes, it infers that type again. Other values keep the declared type
(`test_declared_type_is_ignored_only_for_the_value_of_an_outdated_statement`). The hashes belong to the server connection, so they
cannot help if a pooler in transaction mode moves that Parse to another one; this was not tested.

**Cost.** The first Bind after the Describe of a statement hashes its SQL and its undeclared text values. After such a 40001, each
Bind of that connection hashes its SQL and its declared ones.

**Remaining.** Only the retried values are inferred again. A later value keeps the type that the driver declares, as the test of
declared types shows. Whether JDBC then truncates it was not run, and there is no expected failure.
