# L12: A catalog query on a cold primary made writes fail

- State: fixed
- Test: `tests/cluster/test_store_outages.py::test_catalog_query_on_cold_primary_leaves_quota_to_writes`
- Change: A catalog query on a cold server waits for store quota instead of failing writes.

**Found by** a model-run review of the journal.

**Symptom.** A query on `pg_class` and concurrent writes failed with 40001.

**Cause.** The query read every table's version in the request class of the writers, which waits
only 200 ms for quota.

**Fix.** It reads them in the class of scans, which waits for quota and yields to writes and
lookups.
That class could starve, so [L31](bug-L31-catalog-query-starves.md) replaced it.

**Cost.** The first catalog query on a cold server waits for the scans' quota instead of failing.
