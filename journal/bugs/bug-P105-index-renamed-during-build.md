# P105: CREATE INDEX CONCURRENTLY reports a renamed index as dropped

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_statement_waits_for_a_renamed_index`

**Found by** a model-run test.

**Symptom.** After `ALTER INDEX ... RENAME` during the build, the statement failed with 42704, and the index became valid.

**Cause.** The wait looked the index up by its name, because an index has no ID.

**Fix.** If the name has disappeared, the wait follows an index on the same columns whose name is new since its last poll.

**Cost.** An index that is dropped and created again on the same columns between two polls also counts as renamed.
