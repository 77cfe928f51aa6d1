# F514: Nobody can read the past of a dropped view

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_only_a_superuser_reads_a_dropped_view`

**Found by** a model-run test.

**Symptom.** A superuser got 42501 for the view's table.

**Cause.** The sources were checked against the view's owner, and a dropped view has none.

**Fix.** Without an owner, they are checked against the reader.

**Cost.** None.
