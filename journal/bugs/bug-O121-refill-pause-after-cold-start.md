# O121: A paused refill outlived a cold start that a takeover followed at once

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_paused_refill_ends_if_a_takeover_follows_a_cold_start`

**Found by** a model-run test of the fix of O120, which caused it.

**Symptom.** All candidates were killed and started. After a switchover 0.2 s later, the refill was still paused in 4 of
5 runs.

**Cause.** The first primary had published no plan. Its successor had a predecessor, so it adopted the replicas' old pause.

**Fix.** A candidate says whether it can have a pause to pass on: from its plan, or from such a predecessor. Only then
does it count as a predecessor. One of an earlier version always counts.

**Cost.** A field in heartbeats and in answers to probes.
