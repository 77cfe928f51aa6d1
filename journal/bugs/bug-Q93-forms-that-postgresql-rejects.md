# Q93: Three forms that PostgreSQL rejects are answered

- State: not a bug
- Test: `tests/cluster/test_accepted_forms.py::test_locking_clause_locks_the_table`

**Found by** a model-run review of earlier fixes.

**Symptom.** PostgreSQL 18.6 rejects an aggregate in the `FILTER` of a window call (42803), `FOR UPDATE` on the
nullable side of an outer join (0A000), and `LIMIT 3 FOR UPDATE OFFSET 1` (42601). Fenceline answers them.

**Cause.** Its parser and binder lack these restrictions.

**Fix.** No code changed, because the forms are harmless. The filter applies to the groups, both limits apply,
and the lock covers the whole table, so it needs no matching row. New tests check the rows and the lock.
docs/sql-functions.md already said that some rejected statements are answered, and now names these.

**Cost.** None.
