# H406: `DO NOTHING` awaited only its first writer

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_skip_awaits_the_writers_of_each_partition_and_key`

**Found by** a model-run test.

**Symptom.** With two open deletions in different partitions, it inserted the first row and skipped the second. No release has it.

**Cause.** The first changed row restarted the statement, and later runs awaited nobody.

**Fix.** A run awaits all its rows before it restarts, and the first three runs wait.

**Cost.** None.
