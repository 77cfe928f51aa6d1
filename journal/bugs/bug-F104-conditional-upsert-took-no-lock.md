# F104: `DO UPDATE ... WHERE` did not lock the rows that it left unchanged

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_interleaving_equals_postgres`

**Found by** a model-run test.

**Symptom.** Two jobs stored the splits (200, 100) and (100, 200) with `WHERE amount IS DISTINCT FROM excluded.amount`, and the table had (200, 200). The manual listed the missing lock as a difference.

**Cause.** Only the rows that the query returned were locked, and the condition removed the others inside the query.

**Fix.** Directly after the join, `pg_record_conflict` records each stored row that a proposed row meets. `RowChanges` locks the unchanged ones with the changed ones, in one sorted
request, and restarts the statement if one has a newer state.

**Rejected.** Returning the unchanged rows with a flag needs a guard around each assignment, generated column and `RETURNING` expression, and does not help with F118. Locking them in a
request of their own deadlocks exactly in the example above.

**Cost.** The unchanged rows count toward the 2,000 beyond which a statement locks partitions. The list takes 8 bytes a row.
