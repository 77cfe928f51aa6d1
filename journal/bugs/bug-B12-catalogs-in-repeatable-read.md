# B12: The catalogs showed the old definition in REPEATABLE READ

- State: fixed
- Test: `tests/cluster/test_catalog_freshness.py::test_every_catalog_shows_the_replayed_definitions`

**Found by** a model-run test after release 1.

**Symptom.** A server that had replayed a change listed the old columns.

**Cause.** The catalogs were built from the pinned snapshot.

**Fix.** They take definitions from the newest snapshot.

**Cost.** None.
