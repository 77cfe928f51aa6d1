# L82: Refused drains took effect, and stopped the planning

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_concurrent_drains_leave_one_replica`, `test_former_primary_reports_no_moving_ranges`

**Found by** a model-run test of client histories.

**Symptom.** Concurrent drains of all replicas failed with 55000, but no new table was loaded
afterwards. A former primary also kept its last `fenceline_plan_moving_ranges`.

**Cause.** Each drain checked for a remaining replica in the replicas' reports, which did not show
the other requests yet.

**Fix.** The primary counts the requests that it has sent, and sends none to the last replica. It
resets the gauge at the end of its term.

**Cost.** None.
