# H306: RESTORE repeats IDs after two restarts, for an unowned sequence, or in a recreated table

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_skips_each_value_from_before_a_restart`

**Found by** a model-run test.

**Symptom.** The sequence returned IDs that rows had or had had.

**Cause.** Only two counters were read, and only for the owned sequences of a whole table.

**Fix.** See F506. An unowned sequence is advanced if the user may call `nextval` on it.

**Cost.** See F506.
