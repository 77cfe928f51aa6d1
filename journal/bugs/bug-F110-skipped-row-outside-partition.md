# F110: `ON CONFLICT DO NOTHING` skipped a row outside the named partition

- State: fixed
- Test: `tests/cluster/test_upsert_locks.py::test_skipped_row_must_be_within_the_named_partition`

**Found by** a model-run test.

**Symptom.** With two keys, a row that conflicted in another partition was skipped instead of failing with 23514.

**Cause.** `ConflictFilter` checked the proposed rows with the parent's definition, which lacks the bounds.

**Fix.** It uses the definition of the statement's target.

**Cost.** None.
