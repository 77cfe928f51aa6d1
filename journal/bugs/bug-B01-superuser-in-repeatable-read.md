# B01: A dropped superuser kept its rights in REPEATABLE READ

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_repeatable_read_of_a_dropped_superuser_runs_nothing`

**Found by** a model-run test after release 1.

**Symptom.** The open transaction still ran statements after DROP USER.

**Cause.** Users were read from the pinned snapshot.

**Fix.** Users and privileges come from the newest snapshot at every isolation level.

**Cost.** None.
