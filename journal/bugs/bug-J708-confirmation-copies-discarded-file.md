# J708: The statement in import's error confirms a discarded file

- State: fixed
- Test: `tests/cluster/transfer/test_import_archive.py::test_confirmation_omits_a_discarded_file`

**Found by** a model-run test.

**Symptom.** A file that a staging table had loaded and discarded was later skipped. The fix of K301 caused it.

**Cause.** The statement copied every entry between the first and the last refused URL.

**Fix.** It selects only the refused objects, in up to 50 ranges.

**Cost.** With more ranges, the next import prints another statement.
