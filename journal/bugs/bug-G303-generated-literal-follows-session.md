# G303: A generated column that is a literal follows the session's zone

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]`
- Change: A generation expression that is a date or time literal keeps its value in every session, and after a type change.

**Found by** a model-run comparison with PostgreSQL during the fix of F404.

**Symptom.** `timestamptz GENERATED ALWAYS AS ('2020-01-01') STORED` stored another instant in each time zone.

**Cause.** The expression was bound without the type of its column, so the literal was not normalized.

**Fix.** It is normalized, and converted by a type change, as a default is.

**Cost.** None.
