# P601: RESTORE repeats IDs that lie near the limit of their sequence

- State: fixed
- Test: `tests/cluster/test_restore_at_sequence_limit.py::test_restore_skips_ordinary_ids_near_the_limit`

**Found by** a model-run test. No release has it: the fix of P406 caused it.

**Symptom.** With `START 2147000000` and explicit IDs, a restore across a `setval` to the limit repeated those IDs.

**Cause.** The margin of special rows was measured over the whole range, so it held all rows.

**Fix.** The margin is measured from the start value, and applies only if a row precedes it.

**Cost.** A table with nothing but special rows continues after them.
