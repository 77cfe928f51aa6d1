# F407: A rename misses the expression of an open transaction

- State: fixed
- Test: `tests/cluster/test_stored_expressions.py::test_rename_reaches_the_expression_of_an_open_transaction`
- Change: Renaming or dropping a sequence or a type waits for a transaction that has named it in a default, `CHECK` or generation expression.

**Found by** a model-run test.

**Symptom.** Inserts failed with 42P01 or 42704, or took IDs from the next sequence of that name.

**Cause.** A stored expression locked nothing that it named.

**Fix.** `lock_named_objects` takes ACCESS SHARE on each sequence and type of the stored text, and the statement binds
again after a new lock. `LIKE` does that for what it copies. `DETACH` needs no lock: it holds the parent, which the
rename waits for (F408).

**Rejected.** `LIKE` could lock its source, as in PostgreSQL, but two jobs that each load a staging table and exchange
it would then deadlock.

**Cost.** Such an expression is bound twice, and `ALTER SEQUENCE` waits for the transaction.
