# H701: ROLLBACK TO SAVEPOINT undid setval after an earlier ALTER SEQUENCE

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_setval_after_alter_sequence_repeats_no_value_of_another_session`

**Found by** a model-run test.

**Symptom.** `ALTER SEQUENCE; SAVEPOINT; setval; ROLLBACK TO` lost the position, so IDs repeated. No release has it.

**Cause.** The first fix of F307 recorded the new counter at the savepoint level of `setval`.

**Fix.** A position within the committed bounds is written to the shared counter again (H702).

**Cost.** A position beyond the committed bounds is still undone with its savepoint, and one after `RESTART` and a
rolled-back second `ALTER SEQUENCE` still stays. Both are expected failures of
`test_setval_belongs_to_the_savepoint_of_the_last_alter_sequence`.
