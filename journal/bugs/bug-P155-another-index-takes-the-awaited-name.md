# P155: CREATE INDEX CONCURRENTLY returns early if another index takes its name

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_statement_waits_for_its_index_after_another_has_taken_the_name`

**Found by** a model-run test of the fixes of P105 and P603.

**Symptom.** One transaction renames the unfinished index, and gives its name to a finished one. The statement succeeded while its index was invalid.

**Cause.** The wait accepted the index of that name without comparing its columns.

**Fix.** If the columns differ, it follows the index that has the former columns under a new name.

**Cost.** An index has no ID. If the awaited one is dropped instead, the statement waits for the new holder of its name.
