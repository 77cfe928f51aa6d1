# T121: A transaction's own change of a column hid a concurrent change of another

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_own_change_of_another_column_does_not_end_the_check_of_types`

**Found by** a model-run test of the fix of T104.

**Symptom.** After a concurrent migration and its own `ADD COLUMN`, `SET DEFAULT` or `RENAME`, a transaction's prepared
statement or binary COPY ran with the old types. In PostgreSQL the migration waits for that transaction.

**Cause.** Such a change exempted the whole table from the checks of T92 and T93.

**Fix.** A description from before the own change is compared with the committed definition, which the transaction's lock keeps
constant. The test of T120 covers the COPY, and `test_binary_copy_follows_a_migration_of_its_own_transaction` what stays allowed.

**Cost.** A prepared statement also gets 40001 if its own transaction changed a parameter type, and a concurrent one any column of that table.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
