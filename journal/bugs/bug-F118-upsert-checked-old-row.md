# F118: An upsert failed on the old values of a row that was being changed

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_interleaving_equals_postgres`

**Found by** a model-run test.

**Symptom.** `DO UPDATE SET quantity = quantity - 5` failed with 23514, where PostgreSQL awaits the writer and succeeds. A division by zero in `SET` or `WHERE` did the same.

**Cause.** The query evaluates everything before the statement locks anything.

**Fix.** The query records each conflicting row before it evaluates anything for it (F104). After an error, the statement locks those rows. It runs again if one has changed, and otherwise reports the error.

**Cost.** None on success.
