# G101: References to a table without a primary key deadlocked with its insertions

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_references_to_a_table_without_a_primary_key_pass_its_insertions`

**Found by** a model-run test.

**Symptom.** Two transactions that each inserted a parent and its child got 40P01 if the parent had only a unique key.

**Cause.** The check locked the partition against all writers.

**Fix.** It takes only the intention lock of the partition. That excludes `UPDATE` and `DELETE`, which lock the whole partition in such a table.

**Cost.** None.
