# F308: array_length evaluated a volatile argument twice

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** `nextval` advanced twice, and the result could be 0.

**Cause.** DuckDB's `nullif` is a macro that repeats its operand, which the template hid from `expand_call`.

**Fix.** The template repeats the operand itself, so it is evaluated once.

**Cost.** None.
