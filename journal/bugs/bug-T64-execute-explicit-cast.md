# T64: EXECUTE applied explicit casts to its arguments

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_execute_allows_only_assignment_casts`
- Change: `EXECUTE` refuses an argument that has no assignment cast to its parameter with 42804, as in PostgreSQL.
- Upgrade: Cast such an argument of `EXECUTE` explicitly, as in `true::integer`.

**Found by** a model-run test of clients.

**Symptom.** `EXECUTE p(true)` passed 1 for an `integer`.

**Cause.** The argument was evaluated within `CAST`.

**Fix.** It first passes the type check of column defaults.

**Cost.** An argument other than a number is bound once more.
