# Y707: Two purges refuse each other

- State: open
- Test: `tests/cluster/test_purge_scope.py::test_purge_accepts_two_names_that_were_partitions_of_each_other`

**Found by** a model-run test.

**Symptom.** If each of two names was a partition of the other table, both purges fail with 42809 until the first drop expires.
No release has it: the fix of J709 caused it.

**Cause.** The refusal ignores a cycle.

**Fix.** None was tried. J709 stays fixed, because it let a purge succeed without erasing.

**Cost.** Open, with an expected failure.
