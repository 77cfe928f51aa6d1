# S01: The loss of a zone raises latency and can refuse lookups

- State: partly fixed
- Test: `tests/cluster/test_staged_data.py::test_lost_replica_causes_no_store_reads_of_exchanged_data`
- Known issue: A zone that returns with empty disks during a partition job can cause 40001 for about two seconds. No answer is wrong; retry.

**Found by** a model-run test of the main job.

**Symptom.** In release 1, the loss of 13 of 40 replicas gave refusals and a p99 of up to 30 s.

**Cause.** Each cached extent had one owner, so a third of the working set had to come from the
store again.

**Fix.** The residency plan keeps two copies of popular data, and joining replicas copy from peers;
see [failover](failover.md). Staged data has two copies too, and lookups borrow unused quota; see
[zone-loss.md](zone-loss.md).

**Cost.** One more store request for each staged object, and twice its disk space.
