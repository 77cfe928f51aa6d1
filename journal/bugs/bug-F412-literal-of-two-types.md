# F412: A literal that is read as two types follows the session's zone

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_literals]`
- Change: In a view or `CHECK`, a literal before `BETWEEN` a date and a `timestamptz` keeps its value in every time zone.

**Found by** a model-run test.

**Symptom.** The view lost rows in another zone, and the constraint accepted violating ones.

**Cause.** A literal with two readings had no single normal form, and was stored as written.

**Fix.** It is stored as a local time with an offset, which a date and a timestamp ignore. Each candidate text is parsed
as every type, and must give the same values; otherwise the statement fails with 0A000.

**Cost.** A view or constraint of release 3 with such a literal must be created again, because its zone was not
recorded.
