# F612: The disk cache keeps a dropped table whose history has expired

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_of_an_expired_table_erases_the_disk_cache`

**Found by** a model-run test.

**Symptom.** The purge gave 42P01, and no cache was erased.

**Cause.** Only a counted purge erases the caches.

**Fix.** The purge knows the name (F608), succeeds and is counted.

**Cost.** See F608.
