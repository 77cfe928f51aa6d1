# P352: A mode from `SET CONSTRAINTS` outlasts a type change of the key's column, and `DROP a, ADD IF NOT EXISTS a`

- State: open
- Test: `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[P352]` (expected failure)
- Priority: 3
- Workaround: Repeat `SET CONSTRAINTS` after the `ALTER TABLE`.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Symptom.** PostgreSQL creates the foreign key again in both cases, so it gets its initial mode. Here it keeps the mode that the transaction has set by name.

**Cause.** `proves_key_is_new` does not recognize these actions.
