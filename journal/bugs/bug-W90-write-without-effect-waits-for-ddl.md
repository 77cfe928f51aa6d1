# W90: DDL made writes without effect on other tables fail with 55P03

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_write_without_effect_does_not_wait_for_ddl_of_another_table`

**Found by** a model-run test of the fix of T91, which caused it. No release has it.

**Symptom.** With a `lock_timeout` of 50 ms, about 65 statements such as `SELECT FOR UPDATE` failed beside 40 partition
changes of another table.

**Cause.** Every commit without a slot awaited visible DDL, under its lock timeout.

**Fix.** Only a transaction that has executed DDL waits, and `lock_timeout` does not apply.

**Cost.** None.
