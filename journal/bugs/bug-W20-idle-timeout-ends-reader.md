# W20: The idle timeout ended a reader between two fetches

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_idle_timeout_spares_a_reader_before_its_sync`

**Found by** a model-run test of sessions and drivers, in the fix of W02.

**Symptom.** A pg-cursor reader got 25P03, unlike on release 1 and PostgreSQL.

**Cause.** W02 applied the timeout before a Sync to every transaction.

**Fix.** It applies there only to a transaction that may hold locks.

**Cost.** None.
