# F205: ON CONFLICT kept another duplicate of a sorted WITH query

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_large_source_keeps_its_order`

**Found by** a model-run test.

**Symptom.** `WITH sorted AS (... ORDER BY taken_at DESC) INSERT ... ON CONFLICT DO NOTHING` stored an older reading for
each key.

**Cause.** That of F204: the rows reached the insertion in the order of their materialization.

**Fix.** The query of an `INSERT` sorts by the exported keys if its input has `needs_sort`.

**Cost.** One more sort of such an input.
