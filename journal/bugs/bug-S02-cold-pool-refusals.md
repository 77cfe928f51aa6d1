# S02: A cluster that starts with empty caches under full load refuses queries with 40001 until they have filled

- State: partly fixed
- Test: `tests/cluster/test_store_outages.py::test_empty_pool_refuses_no_lookup` (expected failure)
- Priority: 3
- Workaround: Keep `--cache-dir` across restarts, and raise the load gradually.

**Found by** a model-run test of the main job.

**Symptom.** In release 1, partitions of 130 MB gave a p99 of 1.8 s, and a modelled cold start at
250 TB refused queries for 3.6 days.

**Cause.** Caches filled by row group, on demand, within the store's request limit.

**Fix.** Partition indexes and the fill by block address the large partitions; see [residency
plan](../residency-plan.md). The misses of an empty pool at full load still exceed the store's limit.
No further attempt was made, since it is speed work.

**Cost.** None.
