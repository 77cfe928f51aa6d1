# P251: A purge left the value if a receiver was restored meanwhile

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_a_receiver_that_is_restored_meanwhile`
- Change: A purge rewrites a receiver again if it is restored meanwhile.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Cause.** After the rewrites, the purge ignored all stale partitions, and a restore started no further round.

**Fix.** It ignores them only if the history has no restore after the start of the last round. The same holds for the plan that follows the drop of merged segments.
The log already rejects a purge if a restore follows its plan.

**Cost.** A restore of any table can cause one more round, and the eleventh fails with 40001.
