# S01: The loss of a zone slows lookups for some seconds

- State: partly fixed
- Test: `tests/cluster/test_request_quota.py::test_returning_candidate_stays_within_the_limit`. The remainder shows only in the benchmark at full size
- Priority: 3
- Workaround: [Resend reads to another zone](../../docs/load-balancing.md#resend-to-another-zone).

**Found by** a model-run test of the main job.

**Symptom.** In release 1, the loss of 13 of 40 replicas gave refusals and a p99 of up to 30 s.

**Cause.** Each cached extent had one owner, so a third of the working set had to come from the
store again.

**Fix.** The residency plan keeps two copies of popular data, and joining replicas copy from peers;
see [failover](../failover.md). Staged data has two copies too, and lookups borrow unused quota; see
[zone-loss.md](../zone-loss.md).

`test_staged_data.py::test_lost_replica_causes_no_store_reads_of_exchanged_data` covers the copies.

**The returning candidate.** The 2,200 PUTs of [B10](bug-B10-non-atomic-store.md) bypassed the quota. At full size the store
throttled 349 requests in the minute of one return, and none in five other returns.

| Option | Outcome |
|---|---|
| A fixed share of the limit | Calculated: a busy cluster leaves 5%, at which every start takes 13 s. Any larger share exceeds the limit |
| The class of background requests for each write | A write that waits for quota no longer races, which weakens the check |
| A connection like the backup's | A primary of release 3 would take it for a backup, and report a false lag |
| **The candidate joins first, and checks within its grant** | Built |

Only the three initial rounds precede the join, so a missing permission or an ignored precondition still ends the start before anything is written.
The candidate then follows the log, but does not watch or write `lease` until all rounds have passed. A round is admitted as a whole, and its
wait for quota does not count towards the check's 5 s. Without a grant the check takes 3/4 of the limit, or a quarter of that after a 503, because
the database may have no primary until it ends. In that case too, only the store's 503s can show that the replicas use the rest.

| With a limit of 200 requests/s | Throttled before | After |
|---|---|---|
| A standby returns (`test_returning_candidate_stays_within_the_limit`) | 1,189 | 0 |
| The only candidate returns, with S3's latency (`test_only_candidate_returns_within_the_limit`) | 11,450 | 0 |

In virtual time, with a grant of 10 requests/s, 20 of 20 stores with a race window of 1 ms are refused (`store_checks_test.cpp`).
`test_violation_in_a_late_round_precedes_any_write_of_the_lease` covers the order. The benchmark no longer delays the return of a candidate at a reduced scale.

**What remains.** The latency after the loss of a zone, which is speed work. No test expects it to fail, because it shows only at full size.

**Cost.** One more store request for each staged object, and twice its disk space. A candidate's start has 53 more requests, and waits up to 0.5 s for a grant if
`lease` names another server. It lasts as long as its quota requires: 6 s under AddressSanitizer beside 40 replicas with a limit of 700, and by calculation up to 50 s in a
cluster that is overloaded at the default limit. A store whose defect shows only in a later round can be left with a new `identity`.
