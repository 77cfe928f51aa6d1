# K201: lastval ignored the removal of its sequence and of the privilege

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_lastval_needs_its_sequence_and_a_privilege`

**Found by** a model-run review.

**Symptom.** `lastval()` answered after `DROP SEQUENCE`, and for a role without `USAGE` or `SELECT` on the sequence.
PostgreSQL gives 55000 and 42501.

**Cause.** It read only the session's values.

**Fix.** A statement that calls it first checks the session's last sequence.

**Cost.** As in PostgreSQL, `lastval()` after an insert into an identity column needs a privilege on its sequence.
