# F613: The residency plan keeps an erased key without a replica

- State: fixed
- Test: `tests/cluster/test_erasure.py::test_an_erased_key_leaves_the_residency_plan_without_a_replica`

**Found by** a model-run test.

**Symptom.** The login stayed in `residency-plan`.

**Cause.** The removal of split keys and the save needed a new plan, and so a replica.

**Fix.** Without members, the planner removes the keys from its last plan. A primary that has no plan edits
the saved one, and replaces one that it cannot decode.

**Rejected.** Deleting the object would make stopped replicas refill their disks.

**Cost.** After a purge, each new primary without a replica reads the saved plan once.
