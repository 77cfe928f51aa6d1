# F712: A scan failed after 4 s while it waited for quota

- State: fixed
- Test: `tests/cluster/test_backup_replica.py::test_scan_waits_for_its_quota`

Found by a model-run test. A replica of a backup, which has no primary and so a small quota, failed an aggregate over 200 partitions with 40001.

**Cause.** The transport does not count the wait for quota against a request's deadline, but the callers that shared that request in `SharedReads` and
`StoreReads` did.

**Fix.** They wait as long as the request may: `extend_for_quota`.

**Cost.** The replica of a backup still assumes 50 servers, so its cold scans are slow. `--store-request-limit` raises its share.

**Test.** `tests/cluster/test_backup_replica.py::test_scan_waits_for_its_quota`.
