# M100: An UPDATE with joins by primary keys held its rows, depending on the order of FROM

- State: fixed
- Test: `tests/cluster/test_streamed_rows.py::test_update_joins_by_primary_keys_in_any_order`

**Found by** a model-run test of the fix of M93.

**Symptom.** `FROM categories, kinds` failed with 53200, and `FROM kinds, categories` passed.

**Cause.** The tables were examined once, in the written order.

**Fix.** They are examined until no further key is determined. An explicit `JOIN ... ON` remains part of M93.

**Cost.** None.
