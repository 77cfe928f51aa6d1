# T22: DECLARE failed in a message of several statements

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_message_of_several_statements_can_declare_a_cursor`
- Change: `DECLARE` needs no `BEGIN` in a message of several statements, as in PostgreSQL.

**Found by** a model-run test of clients.

**Symptom.** `DECLARE ...; FETCH ...` gave 25P01.

**Cause.** The session did not know that such a message is an implicit transaction block.

**Fix.** The query handler tells it. `DISCARD ALL` in such a message, which PostgreSQL refuses, stays
accepted: it has its documented effect, and a refusal would only break programs that work.

**Cost.** None.
