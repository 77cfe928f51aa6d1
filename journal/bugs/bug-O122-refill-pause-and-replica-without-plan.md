# O122: A replica without a plan ended a paused refill in a rolling restart

- State: fixed
- Test: `tests/unit/residency/plan_publisher_test.cpp` (`IgnoresTheRefillSettingOfAReplicaWithoutAPlan`)

**Found by** a model-run test of the fix of O120.

**Symptom.** A rolling restart of the replicas and then the candidates ended the pause in 3 of 13 runs.

**Cause.** The last replica was ready before it had a plan, and reported that the refill was not paused.

**Fix.** A replica without a plan reports no setting, and does not count. A primary that needs the setting waits up to
2 s after the first replica's report for a replica with a plan. If there is none, the pause still ends.

**Cost.** That delay of the first plan, only if the refill may be paused.
