# F516: RESTORE leaves a sequence with an unrelated column

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_sequence_of_a_replaced_column_is_dropped`

**Found by** a model-run test.

**Symptom.** `pg_get_serial_sequence` returned a sequence for a text column.

**Cause.** Column IDs of different tables were compared.

**Fix.** `find_counterpart` matches the columns of different tables by name. A sequence follows its column, or
is dropped.

**Cost.** None.
