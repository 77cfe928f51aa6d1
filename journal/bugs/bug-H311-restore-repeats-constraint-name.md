# H311: RESTORE gives a table two constraints of one name

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_constraint_with_the_name_of_a_foreign_key_is_refused`

**Found by** a model-run test.

**Symptom.** A restored `CHECK` had the name of a foreign key.

**Cause.** The former constraints and today's keys were combined without a comparison.

**Fix.** The restore fails with 42710, and asks to rename the key.

**Cost.** None.
