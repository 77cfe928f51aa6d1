# H203: The text of a date was accepted as an interval

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** `2026-03-08 10:00` was read as 2026 years, 3 months, -8 days and 10 hours.

**Cause.** A term could follow `years-months` without a separator.

**Fix.** A further `-` there is 22007, as in PostgreSQL. Other forms that only Fenceline accepts, such as `1day2hours`,
have one meaning and stay valid, since stored expressions may contain them.

**Cost.** None.
