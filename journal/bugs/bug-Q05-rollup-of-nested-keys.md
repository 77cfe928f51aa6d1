# Q05: ROLLUP gives a subtotal the wrong key

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[group_key_matching]`
- Change: A grouping key that contains another key keeps its value in subtotals.

**Found by** a model-run test of SQL.

**Symptom.** With a key that contains an interval or numeric key, the subtotal of `late` was labelled `on
time`.

**Cause.** The inner key was replaced in the SQL text before the outer expression was compared with the keys.

**Fix.** The binder compares bound trees, and disregards whether an operand is a key. That change predates the
report; only the test is new.

**Cost.** None.
