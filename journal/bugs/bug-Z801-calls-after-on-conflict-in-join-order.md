# Z801: nextval after ON CONFLICT numbers the rows in the order of a join

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_calls_after_on_conflict_follow_the_proposed_rows`

**Found by** a model-run comparison with PostgreSQL of the fix of [Z304](bug-Z304-subquery-in-returning-reads-later-value.md).

**Symptom.** `nextval` in `DO UPDATE SET` or in the `RETURNING` of an upsert did not follow the proposed rows, and `currval` beside it could read the value of a later row.

**Cause.** The join with the stored rows and the windows over the key reorder the rows. Their order was restored only after these calls.

**Fix.** The rows are sorted before such a call (`restore_proposed_order`).

**Cost.** One more sort of the proposed rows, only in such statements.
