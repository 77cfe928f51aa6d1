# T62: A write that waited for DDL kept the parameter type of the old definition

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_write_does_not_keep_a_parameter_type_of_a_replaced_column`
- Change: A new statement fails with 40001 if concurrent DDL changes the type of an untyped parameter. It could store a truncated value.

**Found by** a model-run test of clients.

**Symptom.** While a transaction replaced a `date` column by a `timestamp`, an INSERT of `2026-01-31 14:30` stored
midnight. PostgreSQL stores the time.

**Cause.** Parse takes no lock, and inferred `date`. The plan after the wait kept that type.

**Fix.** If a definition changes while the transaction that parsed a query has neither written nor ended, the types
are inferred again, and a difference gives 40001. That includes reads, and a change between Parse and Bind.
A statement that was prepared earlier keeps its types, as in PostgreSQL.

**Cost.** Such a statement is planned once more.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
