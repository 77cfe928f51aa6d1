# P603: CREATE INDEX CONCURRENTLY loses an index that takes the name of a dropped one

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_statement_waits_for_an_index_that_takes_the_name_of_a_dropped_one`

**Found by** a model-run test of the fix of P105.

**Symptom.** `DROP INDEX former; ALTER INDEX new RENAME TO former` during the build gave 42704.

**Cause.** The wait followed only a name that was new since its last poll.

**Fix.** A name whose columns have changed is new too.

**Cost.** If both indexes have the same columns, the result equals a drop of the new one, and is reported as that.
