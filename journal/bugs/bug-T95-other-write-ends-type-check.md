# T95: Another write of the transaction ended the check of inferred parameter types

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_parameter_types_are_checked_until_the_end_of_the_transaction`

**Found by** a model-run test of the fix of T93.

**Symptom.** A transaction prepared an INSERT during a migration from `date` to `timestamp`, wrote an audit row, and then
stored midnight.

**Cause.** The check ended at any write, in order to exempt the transaction's own DDL.

**Fix.** It lasts for the transaction, and exempts only the tables whose definitions that transaction has changed. A binary
COPY compares only the last query (T103). A `ROLLBACK TO` after DDL ends the check (T101), because it can restore an earlier definition.

**Cost.** None.

**Superseded** by the rule of [T102](bug-T102-jdbc-retry-declares-old-type.md).
