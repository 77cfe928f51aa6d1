# S01: The loss of a zone raises latency and can refuse lookups

- State: partly fixed
- Test: `tests/cluster/test_request_quota.py::test_returning_candidate_stays_within_the_limit` (expected failure)
- Known issue: When a zone fails during a partition job, single seconds have a p99 of 140 to 550 ms. When its candidate returns, that server's check of the store exceeds the request limit for about a second. No answer is wrong.

**Found by** a model-run test of the main job.

**Symptom.** In release 1, the loss of 13 of 40 replicas gave refusals and a p99 of up to 30 s.

**Cause.** Each cached extent had one owner, so a third of the working set had to come from the
store again.

**Fix.** The residency plan keeps two copies of popular data, and joining replicas copy from peers;
see [failover](failover.md). Staged data has two copies too, and lookups borrow unused quota; see
[zone-loss.md](zone-loss.md).

`test_staged_data.py::test_lost_replica_causes_no_store_reads_of_exchanged_data` covers the copies.

**What remains.** The 2,200 PUTs of [B10](bug-B10-non-atomic-store.md) bypass the quota. At full size the store
throttled 349 requests in the minute of one return, and none in five other returns. Pacing them would delay each candidate's start.

**Cost.** One more store request for each staged object, and twice its disk space.
