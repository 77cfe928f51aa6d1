# F504: RESTORE PARTITION gives a backfilled column NULL

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_partition_from_before_a_rewrite_is_refused`

**Found by** a model-run test.

**Symptom.** A column that was added as generated, and then lost its expression, was NULL in a restored
partition.

**Cause.** A later column gets its `initial_value`, and the backfill left no mark.

**Fix.** The backfill sets `rewrite_id` (F503). A later column that has one is accepted only if the rewrite
could convert its initial value.

**Cost.** None.
