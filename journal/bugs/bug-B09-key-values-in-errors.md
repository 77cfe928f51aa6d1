# B09: The detail of 23505 showed values to a user without SELECT

- State: fixed
- Test: `tests/cluster/test_privilege_changes.py::test_errors_show_no_values_without_the_select_privilege`

**Found by** a model-run test after release 1.

**Symptom.** An UPDATE that violated the primary key revealed stored key values.

**Cause.** The detail was added without a check of privileges.

**Fix.** `redact_column_values` removes the detail of 23505 and 23514, for statements and COPY.

**Cost.** None.
