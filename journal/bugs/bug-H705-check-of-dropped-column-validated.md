# H705: A type change validates a CHECK that its statement drops

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]`
- Change: `ALTER ... TYPE ... USING c, DROP c` no longer validates the constraints of `c`.

**Found by** a model-run test of the fix of F419.

**Symptom.** `ALTER paid TYPE bigint USING paid + total, DROP total` violated `CHECK (paid <= total)`.

**Cause.** The drop follows the type change that reads its column, and so did the removal of its constraints.

**Fix.** The `CHECK` constraints of such a column are removed before the type change.

**Cost.** None.
