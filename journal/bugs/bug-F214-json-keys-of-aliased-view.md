# F214: The JSON of a view's row had the column aliases as keys

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** `to_json(r) FROM view AS r (a, b)` had the keys `a` and `b`.

**Cause.** The scope of a view did not name its relation, from which a whole row takes its names.

**Fix.** It does.

**Cost.** None.
