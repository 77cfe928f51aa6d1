# F616: fenceline_erased_purges is absent without a disk cache

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_server_without_a_disk_cache_counts_a_purge`

**Found by** a model-run test.

**Symptom.** The runbook waited for a metric that the default configuration lacks.

**Cause.** The eraser existed only with a disk.

**Fix.** It always runs.

**Cost.** None.
