# F105: An upsert under REPEATABLE READ ignored a committed change

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_row_is_inserted_after_a_concurrent_deletion`, `test_interleaving_equals_postgres`

**Found by** a model-run test.

**Symptom.** `ON CONFLICT DO NOTHING` for a row that was deleted after the snapshot committed without effect and without 40001. Under READ COMMITTED it did not await an uncommitted deletion.

**Cause.** A skipped row never reached `RowLocker`.

**Fix.** `DO UPDATE` locks the row (F104). `DO NOTHING` awaits the writers of the rows that it has met, one at a time and without keeping a lock, and then checks the history of writes.
A writer marks each changed row with a `kRowChange` lock, because its key lock looks like that of `FOR UPDATE`, which PostgreSQL does not await here. A partition without another writer is checked as a whole.

Under READ COMMITTED only the first three runs wait (H406). Later runs hold nothing that would guarantee progress, and their result is that of their position.

**Rejected.** `FOR SHARE` until the end of the statement blocks behind `FOR UPDATE`, deadlocks with a writer of two rows, and locks whole partitions for a large replayed load.

**Cost.** One more lock for each updated or deleted row. `DO NOTHING` waits where PostgreSQL does, and also for a large `UPDATE` or `DELETE` of the partition.
