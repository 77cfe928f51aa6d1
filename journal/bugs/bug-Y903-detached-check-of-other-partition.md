# Y903: A detached table kept the restored CHECK of other partitions

- State: fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_restore_keeps_the_check_of_single_partitions`

**Found by** a model-run test of the fix of [Y604](bug-Y604-bounds-of-restored-check.md).

**Cause.** `DETACH` copied a bounded constraint that has no branch for the partition.

**Fix.** It omits such a constraint.

**Cost.** None.
