# Y101: `CREATE INDEX CONCURRENTLY` never ended beside loaders in two partitions

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_build_needs_no_two_busy_partitions_at_once`

Found by a model-run test. With overlapping large writers in each of two partitions, none of 12 partitions got its index.

**Cause.** A commit needed the locks of all partitions of its steps at once, and holds no lock while it waits. So it alternated between two partitions that were never free together.

**Fix.** It awaits one busy partition, and then commits the steps of those that it can lock. Each commit thus finishes a step of a busy partition, and those of all idle ones.

**Cost.** The steps of the other busy partitions are discarded and repeated.
