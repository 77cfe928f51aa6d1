# M40: max(text) in a restarted or limited GROUP BY used up the budget

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_frees_states_of_groups_that_are_not_read`

**Found by** a model-run test of queries.

**Symptom.** After some minutes, every report and large write of the user failed with 53200, until a
restart. Release 1 leaked outside the budget instead.

**Cause.** The leak of M04, also in an attempt that was refused memory.

**Fix.** That of M04, which frees the states however the statement ends.

**Cost.** See M04.
