# H606: RESTORE PARTITION misses a rewrite by release 3 across a drop

- State: fixed
- Test: `tests/cluster/test_release_3_history.py::test_partition_is_restored_only_without_a_rewrite`

**Found by** a model-run test.

**Symptom.** A partition in the former unit was installed.

**Cause.** Only the commits of today's table were searched.

**Fix.** Those of the restored one are searched too.

**Cost.** None.
