# Y106: `DO NOTHING` did not await a small deletion in a partition that its transaction had loaded

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_skip_awaits_a_small_deletion_after_a_load_of_one_partition`

Found by a model-run test. The upsert skipped a row whose deletion then committed.

**Cause.** A change by keys took no row change lock in a partition that its transaction owned, and only a change by partitions marks those.

**Fix.** A change by keys takes that lock for each row.

**Cost.** One lock for each such row.
