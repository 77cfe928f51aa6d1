# G503: PostgreSQL's dump of `interval '1' month` did not restore

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_restore_accepts_intervals_with_a_field`

Found by a model-run test. It writes `'1 mon'::interval month`, which failed with 0A000.

**Cause.** Only the original spelling was supported.

**Fix.** That cast is accepted for a literal in its output form whose value the field does not change. Any other still fails.

**Cost.** None.
