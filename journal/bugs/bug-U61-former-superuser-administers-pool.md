# U61: A former superuser could drain replicas and stop the refill

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_former_superuser_cannot_execute_a_prepared_pool_function`
- Change: After `ALTER USER ... NOSUPERUSER`, a prepared statement of that user can no longer drain a replica or stop the refill.

**Found by** a model-run audit of the promises.

**Symptom.** The session's first statement after the change succeeded, if it was prepared.

**Cause.** The pool's functions tested the setting `is_superuser`, which is copied from the previous statement.

**Fix.** They test the statement's authorization. No other check reads the setting.

**Cost.** None.
