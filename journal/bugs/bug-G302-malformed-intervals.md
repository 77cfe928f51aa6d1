# G302: Malformed intervals are accepted

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[interval_input]`
- Change: The interval `'1 ago'`, and a fraction in the form `'1-2'`, are refused.

**Found by** a model-run test.

**Symptom.** `'1 ago'` was read as a second, and `'1-0.5'` as a year and 15 days. PostgreSQL refuses the first, and
reads a year and half a second in the other.

**Cause.** The parser removed `ago` before it looked for a unit, and accepted fractions in years and months.

**Fix.** Both are refused.

**Cost.** None.
