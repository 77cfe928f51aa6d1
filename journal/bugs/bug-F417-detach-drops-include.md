# F417: DETACH drops the INCLUDE list of an index

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_detach_keeps_included_columns`
- Change: `DETACH PARTITION` keeps the `INCLUDE` lists of indexes.

**Found by** a model-run test.

**Symptom.** The indexes of the detached table had no `INCLUDE` list.

**Cause.** `DETACH` copied indexes with a loop of its own.

**Fix.** It shares `copy_indexes` with `LIKE`.

**Cost.** None.
