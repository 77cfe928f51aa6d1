# F511: RESTORE leaves a definition that DDL would refuse

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_generated_column_below_a_cascading_key_is_refused`

**Found by** a model-run test.

**Symptom.** Each `INSERT` failed for a dropped sequence, and each update of a key for a generated column
below `ON UPDATE CASCADE`.

**Cause.** The restore neither resolved sequences nor called `check_actions`.

**Fix.** The sequence is copied (F510), and the check of foreign keys calls `check_actions`.

**Cost.** None.
