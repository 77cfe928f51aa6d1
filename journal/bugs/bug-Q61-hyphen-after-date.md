# Q61: A time after a date and a hyphen is read as a UTC offset

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_input]`
- Change: Input such as `Jan. 31 2026-10:30` fails with 22007, as in PostgreSQL, instead of becoming midnight.

**Found by** a model-run review of earlier fixes.

**Symptom.** `timestamp 'Jan. 31 2026-10:30'` was 2026-01-31 00:00.

**Cause.** Any period or slash in the date let an adjacent hyphen start an offset.

**Fix.** The date must start with a digit and have two slashes or two periods as its only separators.

**Cost.** None.
