# P602: The NOT NULL of a domain has no stored name

- State: open
- Test: `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[P602]` (expected failure)
- Priority: 3
- Workaround: Write the constraint as `CHECK (VALUE IS NOT NULL)`.

**Found by** a model-run test of the fix of P503.

**Symptom.** `check_constraints` lists it as the present name of the domain with `_not_null`, even if `CONSTRAINT` named it, or the domain was renamed. `pg_constraint` omits it.

**Cause.** A domain stores only whether it accepts NULL.

**Fix.** None has been built. It needs a stored name and a row in `pg_constraint`, which `pg_dump` also reads.

**Cost.** None.
