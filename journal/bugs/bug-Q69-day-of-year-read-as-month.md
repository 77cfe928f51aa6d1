# Q69: A day of the year is read as a month

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_input]`
- Change: Input such as `2026.005-05` fails with 22007 instead of becoming 5 May.

**Found by** a model-run test of queries.

**Symptom.** `'2026.005-05'::date` was 2026-05-05. In PostgreSQL it is 5 January with an offset.

**Cause.** The parser accepted a month of three digits.

**Fix.** Three digits after the year are a syntax error, as `2026.005` already was.

**Cost.** None.
