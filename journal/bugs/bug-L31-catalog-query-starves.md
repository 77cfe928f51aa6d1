# L31: A catalog query starved behind lookups

- State: fixed
- Test: `tests/cluster/test_store_outages.py::test_catalog_query_on_cold_primary_ends_while_lookups_use_the_quota`

**Found by** a model-run test of histories under faults, in the fix of L12.

**Symptom.** On a restarted primary, a query on `pg_type` failed after over 30 s while a replica's
lookups used the quota.

**Cause.** Scans get no quota while the cluster is saturated.

**Fix.** The primary reads the versions in the class of background work, for which it has a reserve.
Other servers have no writes to protect, and read them as in release 1.

**Cost.** While lookups use the whole quota, that query has only the reserve: 61 s for 300 tables at a
limit of 100 requests/s, against 5.4 s of retries on release 1.
