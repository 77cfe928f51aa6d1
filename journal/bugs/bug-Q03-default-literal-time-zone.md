# Q03: A timestamptz literal in a default follows the inserting session

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[column_defaults]`
- Change: A date or time literal anywhere in a `DEFAULT` has the value that it had in the defining session.
- Upgrade: Run `ALTER COLUMN ... SET DEFAULT` again for a default of release 1 that casts a `timestamptz` literal without an offset, or with a zone abbreviation, which now depends on the session's zone. Do the same if it casts a date that is not in ISO format, which a session with `DateStyle = DMY` now refuses.

**Found by** model-run tests of SQL and of storage.

**Symptom.** `DEFAULT '2026-01-01'::timestamptz` stored another instant in each session's zone.

**Cause.** A default is stored as text, and only one that was a single string token was normalized.

**Fix.** DDL binds the default, and replaces each literal that the binder read as a date or timestamp, at any
depth, with its ISO text in UTC. Folding the expression would have frozen `now()`. The zone of an earlier DDL
statement is unknown, so stored defaults stay as they are.

**Cost.** None; the format is unchanged.
