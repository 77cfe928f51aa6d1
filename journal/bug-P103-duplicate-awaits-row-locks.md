# P103: An INSERT of an existing key awaited transactions that only lock or reference that row

Found by a model-run test. Two transactions that referenced a row and then inserted its key got 40P01, where PostgreSQL gives both 23505 at once.

**Cause.** The statement locked each new key exclusively before it searched for duplicates.

**Fix.** If that lock is held, and nobody has updated or deleted the row, `INSERT` and `COPY` first search for the row, and report it without a wait.

**Still open.** `UPDATE`, `MERGE` and upserts wait as before, because only the lock shows whether they must run again. A statement that locks partitions waits too. The manual lists the difference.

**Cost.** One more lookup in the lock table for each inserted row.

**Test.** `tests/cluster/test_lock_waits.py::test_duplicate_awaits_only_the_writers_of_its_key`
