# H304: RESTORE PARTITION empties a column that has replaced one of its name

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_rewrite_is_refused`

**Found by** a model-run test.

**Symptom.** After the usual migration by a new column, a drop and a rename, each restored `amount` was NULL.

**Cause.** The new column counted as added, and the former one as dropped.

**Fix.** A later column that has the name of a former one is refused like a rewritten one.

**Cost.** None.
