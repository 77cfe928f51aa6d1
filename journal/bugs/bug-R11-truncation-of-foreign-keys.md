# R11: Truncation deleted foreign keys

- State: fixed
- Test: `tests/faults/test_restores.py::test_sweeps_keep_nested_databases_and_foreign_files`

**Found by** a model-run review of the source.

**Symptom.** `log/3` and `log/0000000000000002.backup` were deleted.

**Cause.** Any hexadecimal prefix of a name counted as a slot.

**Fix.** A key counts only if formatting its parsed numbers gives the same key.

**Cost.** None.
