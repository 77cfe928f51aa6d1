# P101: The key locks of one transaction had no limit, and were outside the budget

- State: fixed
- Test: `tests/cluster/test_transaction_memory.py::test_key_locks_count_and_then_escalate`, `test_skip_locked_is_refused_beyond_the_budget`

Found by a model-run test. A load with a foreign key, in batches of 1,000 rows, grew the primary by 729 MiB for 2 million rows at `--query-memory=128MiB`. So did `FOR UPDATE`.

**Cause.** Only the rows of one statement decided between key locks and partition locks, and only the locks of pending rows were counted.

**Fix.** `LockSet` counts every key lock. Changes, foreign-key checks and locking clauses all ask `has_memory_for_keys` first, and otherwise lock partitions.
`SKIP LOCKED` cannot do that, so it fails with 53200 unless the transaction's locks would fit a second time.

**Rejected.** Refusing a single lock. A statement that restarts for memory can hold a grant of all the rest, and the refusal would fail loads that partition locks complete.

**Cost.** A transaction whose key locks exceed a quarter of the budget, or 128 KiB while half of it is in use, blocks the other writers of its partitions, and can deadlock with them. The lock of a pending row counts twice.
