# Y707: Two purges refuse each other

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_accepts_two_names_that_were_partitions_of_each_other`

**Found by** a model-run test.

**Symptom.** If each of two names was a partition of the other table, both purges failed with 42809 until the first drop expired.
No release has it: the fix of J709 caused it.

**Cause.** The refusal ignored a cycle.

**Fix.** A purge includes each former parent whose own purge would wait for this one, directly or through others. The
refusal would have asked for the purge of that parent anyway.

**Cost.** Before a refusal, the history is read once more for each name in the chain of former parents.
